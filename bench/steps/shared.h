/* What step.c shares with the processes of a cluster, in the file that STEPS_FILE names. It is all zeros at first. */
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>

#define NANOS 1000000000
#define LONGEST_BATCH 400000

/* step.c moves to ASKED, STEPPING and IDLE, and the carrier to the others. */
enum state { IDLE, ASKED, CAUGHT, STEPPING, DONE };

struct shared {
  long lost;      /* how far the clock is behind the real one */
  long stoppedAt; /* the clock's reading, or 0 while it runs */
  enum state state;
  long count;
  struct { long address, stackPointer; } steps[LONGEST_BATCH];
};

static volatile struct shared *mapShared(void) {
  return mmap(0, sizeof(struct shared), PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("STEPS_FILE"), O_RDWR | O_CLOEXEC), 0);
}
