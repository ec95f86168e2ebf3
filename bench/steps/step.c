/* Has one carrier step through whole batches, which needs no hardware counters. The cluster must run with preload.c.
 * Usage: step PID TID STEPS OUT OTHER_PID...
 * It takes batches until it has that many steps. The cluster's other processes are stopped meanwhile.
 * Each step is written as the instruction's address and the stack pointer. Two zeros end a batch. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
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

/* Returns early if the thread sleeps for long, since only a process that is stopped could wake it. */
static void awaitBatch(volatile struct shared *shared) {
  for (long seen = -1, since = 0; shared->state == STEPPING; usleep(2000)) {
    if (shared->count != seen) seen = shared->count, since = now();
    else if (now() - since > NANOS / 2) return;
  }
}

int main(int argc, char **argv) {
  volatile struct shared *shared = mapShared();
  FILE *out = fopen(argv[4], "w");
  setpriority(PRIO_PROCESS, atoi(argv[2]), -10); /* Only root may, and it only saves time. */
  for (long left = atol(argv[3]), tries = 0; left > 0 && tries < MOST_TRIES; tries++) {
    shared->count = 0;
    shared->state = ASKED;
    while (shared->state == ASKED) {
      if (tgkill(atoi(argv[1]), atoi(argv[2]), SIGTRAP)) return perror("the carrier has gone"), 1;
      usleep(GAP_MICROS);
    }
    if (shared->state == CAUGHT) {
      shared->stoppedAt = now() - shared->lost;
      signalAll(argv + 5, SIGSTOP);
      shared->state = STEPPING;
      awaitBatch(shared);
      shared->state = IDLE;
      shared->lost = now() - shared->stoppedAt;
      shared->stoppedAt = 0;
      signalAll(argv + 5, SIGCONT);
      fwrite((void *)shared->steps, sizeof shared->steps[0], shared->count, out);
      fwrite((long[2]){0}, sizeof(long), 2, out);
      left -= shared->count;
      usleep(REST_MICROS);
    }
  }
  return fclose(out);
}
