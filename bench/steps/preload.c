/* Preloaded into every process of a cluster. It lets step.c stop their clock, so that no lease runs out while a node is stepped.
 * And a thread that gets SIGTRAP while it sleeps steps itself until it next sleeps, which is three times as quick as ptrace. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

#include "shared.h"

#define SYSCALL_INSTRUCTION 0x050f
#define TRAP_FLAG 0x100
/* A sleep that comes sooner is the one which the signal has interrupted. */
#define SHORTEST_BATCH 500

static struct shared none;
static volatile struct shared *shared = &none;
static int (*gettime)(clockid_t, struct timespec *);
static int (*timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

static struct timespec split(long nanos) { return (struct timespec){nanos / NANOS, nanos % NANOS}; }

int clock_gettime(clockid_t clock, struct timespec *t) {
  int result = gettime(clock, t);
  if (clock == CLOCK_MONOTONIC) *t = split(shared->stoppedAt ?: t->tv_sec * NANOS + t->tv_nsec - shared->lost);
  return result;
}

/* A time past 2001 is the wall clock's, which does not stop. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  struct timespec real;
  gettime(CLOCK_MONOTONIC, &real);
  long stoppedAt = shared->stoppedAt, lost = stoppedAt ? real.tv_sec * NANOS + real.tv_nsec - stoppedAt : shared->lost;
  real = until->tv_sec > NANOS ? *until : split(until->tv_sec * NANOS + until->tv_nsec + lost);
  return timedwait(condition, mutex, &real);
}

static int isSyscall(long address) { return *(unsigned short *)address == SYSCALL_INSTRUCTION; }

/* A carrier sleeps between two batches: in its pacer's gap, or until a socket is ready. */
static int isAboutToSleep(greg_t *r) {
  struct timespec *limit = (struct timespec *)r[REG_R10];
  return isSyscall(r[REG_RIP]) && ((r[REG_RAX] == SYS_futex && (r[REG_RSI] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET) ||
                                   (r[REG_RAX] == SYS_epoll_wait && (int)r[REG_R10] != 0) ||
                                   (r[REG_RAX] == SYS_epoll_pwait2 && (!limit || limit->tv_sec || limit->tv_nsec)));
}

static void trapped(int signal, siginfo_t *info, void *context) {
  greg_t *r = ((ucontext_t *)context)->uc_mcontext.gregs;
  if (shared->state == ASKED && info->si_code == SI_TKILL) {
    shared->state = r[REG_RAX] == -EINTR && isSyscall(r[REG_RIP] - 2) ? CAUGHT : DONE;
    while (shared->state == CAUGHT) usleep(100);
  }
  long count = shared->count;
  if (shared->state == STEPPING && (count == LONGEST_BATCH || (count > SHORTEST_BATCH && isAboutToSleep(r)))) shared->state = DONE;
  if (shared->state == STEPPING) {
    shared->steps[count].address = r[REG_RIP];
    shared->steps[count].stackPointer = r[REG_RSP];
    shared->count = count + 1;
    shared->stoppedAt++;
    r[REG_EFL] |= TRAP_FLAG;
  } else {
    r[REG_EFL] &= ~TRAP_FLAG;
  }
}

__attribute__((constructor)) static void begin(void) {
  gettime = dlsym(RTLD_NEXT, "clock_gettime");
  timedwait = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  shared = mapShared();
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = trapped, .sa_flags = SA_SIGINFO}, 0);
}
