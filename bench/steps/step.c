/* Has one carrier step through whole batches, which needs no hardware counters. The cluster must run with preload.c.
 * Usage: step PID STEPS OUT OTHER_PID...
 * It takes batches until it has that many steps. The cluster's other processes are stopped meanwhile.
 * Each step is written as the instruction's address and the stack pointer. Two zeros end a batch. */
#define _GNU_SOURCE
#include <glob.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#include "shared.h"

#define MOST_TRIES 5000
/* Messages gather for this long, as they do on full cores. */
#define GAP_MICROS 3000
/* The cluster catches up between two batches. */
#define REST_MICROS 60000

static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * NANOS + t.tv_nsec;
}

static void signalAll(char **pids, int signal) {
  for (; *pids; pids++) kill(atoi(*pids), signal);
}

/* The carriers take turns to run the loop. This gives the one that has got a core most often since it was last asked, or 0. */
static int busiestCarrier(const char *pid) {
  static long turnsBefore[1 << 16];
  char path[99], name[32];
  glob_t tasks;
  int busiest = 0;
  long most = 0, turns;
  sprintf(path, "/proc/%s/task/*", pid);
  if (glob(path, 0, 0, &tasks)) fputs("the node has ended\n", stderr), exit(1);
  for (char **task = tasks.gl_pathv; *task; task++) {
    int id = atoi(strrchr(*task, '/') + 1);
    FILE *comm = (sprintf(path, "%s/comm", *task), fopen(path, "r")), *stat = (sprintf(path, "%s/schedstat", *task), fopen(path, "r"));
    if (comm && stat && fscanf(comm, "%31s", name) == 1 && strstr(name, "carrier") && fscanf(stat, "%*d %*d %ld", &turns) == 1) {
      if (turns - turnsBefore[id & 0xffff] > most) most = turns - turnsBefore[id & 0xffff], busiest = id;
      turnsBefore[id & 0xffff] = turns;
    }
    if (comm) fclose(comm);
    if (stat) fclose(stat);
  }
  globfree(&tasks);
  return busiest;
}

/* Returns early if the thread sleeps for long, since only a process that is stopped could wake it. */
static void awaitBatch(volatile struct shared *shared) {
  for (long seen = -1, since = 0; shared->state == STEPPING; usleep(2000)) {
    if (shared->count != seen) seen = shared->count, since = now();
    else if (now() - since > NANOS / 2) return;
  }
}

int main(int argc, char **argv) {
  volatile struct shared *shared = mapShared();
  FILE *out = fopen(argv[3], "w");
  for (long left = atol(argv[2]), tries = 0; left > 0 && tries < MOST_TRIES; tries++) {
    int carrier = busiestCarrier(argv[1]);
    shared->count = 0;
    shared->state = ASKED;
    do {
      if (tgkill(atoi(argv[1]), carrier, SIGTRAP)) shared->state = IDLE;
      usleep(GAP_MICROS);
    } while (shared->state == ASKED);
    if (shared->state == CAUGHT) {
      setpriority(PRIO_PROCESS, carrier, -10); /* Only root may, and it only saves time. */
      shared->stoppedAt = now() - shared->lost;
      signalAll(argv + 4, SIGSTOP);
      shared->state = STEPPING;
      awaitBatch(shared);
      shared->state = IDLE;
      shared->lost = now() - shared->stoppedAt;
      shared->stoppedAt = 0;
      signalAll(argv + 4, SIGCONT);
      fwrite((void *)shared->steps, sizeof shared->steps[0], shared->count, out);
      fwrite((long[2]){0}, sizeof(long), 2, out);
      left -= shared->count;
      usleep(REST_MICROS);
    }
  }
  return fclose(out);
}
