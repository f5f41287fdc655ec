/* One attempt at $QUORRA_RUN, by 1 to 7 ranks, which threads play: solver RECORD.
 * The file `pace` beside that is no input of the model, and changes. It has three numbers: the
 * seconds that a run takes, the share of attempts that misbehave, and the $INFLOW above which all
 * give up. Every process sends values of its own, which check.py can work out again from its nonce.
 * With $LONG_RUNS, half of them spill, and half save after each step. One that resumes goes on with
 * the values of the one that saved. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <fenv.h>
#include <math.h>
#include <pthread.h>
#include <quorra/quorra.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static const char* kPlans[] = {"honest", "dies", "abandons", "dies-finishing", "unbuffered"};
enum { HONEST, DIES, ABANDONS, DIES_FINISHING, UNBUFFERED };
static int size, plan, record, result;
enum { CONTINUE_ME = 75 };
static int saves, spills;
static long checkpoint = -1;   /* the step after which it resumes */
static uint64_t nonce, source; /* the second is the nonce of the values */
static double seconds, misbehaving, fails_above;
static int statuses[7];
static char messages[7][200];
static pid_t unfinished; /* this process, until main returns */
static pthread_barrier_t barrier;
static const void* posts[7];
static const quorra_extent* extents[7];

static uint64_t mix(uint64_t x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

/* Cells come in stretches of 24 that are alike, so that some tiles are constant. */
static double value(int field, int64_t step, int64_t cell) {
  const uint64_t bits = mix(source ^ mix(((uint64_t)field << 56) + ((uint64_t)step << 32) + cell));
  const double u = (double)(bits >> 11) / 9007199254740992.0;
  if (plan == DIES || plan == ABANDONS) return u < 0.5 ? -1e6 : 1e6;
  if (field == 'f') return (double)(source >> 48) / 32768 + u / 16;
  switch (cell / 24 % 6) {
    case 0:
      return u;
    case 1:
      return 0;
    case 2:
      return u < 0.5;
    case 3:
      return floor(u * 7);
    case 4:
      return u < 0.6 ? 0 : u;
    default:
      return 1 / (u + 0.001) - 5;
  }
}

static void note(const char* kind, quorra_run* run, int status) {
  char line[1024], error[500] = "";
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  if (status) snprintf(error, sizeof error, "%s", quorra_error());
  for (char* c = error; *c; ++c)
    if (*c < 32 || *c == '"' || *c == '\\') *c = ' ';
  const int length = snprintf(
      line, sizeof line,
      "{\"kind\":\"%s\",\"at\":%ld.%09ld,\"nonce\":%lu,\"run\":%s,\"attempt\":%ld,\"plan\":\"%s\","
      "\"heir_of\":%lu,\"spills\":%d,"
      "\"pid\":%d,\"inflow\":%s,\"ranks\":%d,\"status\":%d,\"epoch\":%ld,\"error\":\"%s\"}\n",
      kind, now.tv_sec, now.tv_nsec, nonce, getenv("QUORRA_RUN"), run ? quorra_attempt(run) : 0,
      kPlans[plan], checkpoint < 0 ? 0 : source, spills, getpid(), getenv("INFLOW"), size, status,
      run ? quorra_epoch(run) : 0, error);
  if (write(record, line, length) != length) abort();
}

static int minimum(void* context, int64_t* values, size_t count, double timeout_s) {
  int64_t own[8];
  memcpy(own, values, count * 8);
  posts[(long)context] = own;
  pthread_barrier_wait(&barrier);
  for (int r = 0; r < size; ++r)
    for (size_t i = 0; i < count; ++i)
      if (((const int64_t*)posts[r])[i] < values[i]) values[i] = ((const int64_t*)posts[r])[i];
  pthread_barrier_wait(&barrier);
  return 0;
}

static int broadcast(void* context, void* bytes, size_t length, int root) {
  posts[(long)context] = bytes;
  pthread_barrier_wait(&barrier);
  if ((long)context != root) memcpy(bytes, posts[root], length);
  pthread_barrier_wait(&barrier);
  return 0;
}

static int exchange(void* context, const void* out, const quorra_extent* outs, void* in,
                    const quorra_extent* ins) {
  const long me = (long)context;
  posts[me] = out, extents[me] = outs;
  pthread_barrier_wait(&barrier);
  for (int r = 0; r < size; ++r)
    if (ins[r].size)
      memcpy((char*)in + ins[r].offset, (const char*)posts[r] + extents[r][me].offset, ins[r].size);
  pthread_barrier_wait(&barrier);
  return 0;
}

static void* die_soon(void* unused) {
  usleep(nonce % 60000);
  raise(SIGKILL);
  return unused;
}

/* What the library must leave as it is, in the calling thread. */
static uint64_t modes(void) {
  uint64_t all = mix(fegetround()) ^ fegetexcept();
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, NULL, &blocked);
  for (int number = 1; number < 32; ++number) {
    struct sigaction action;
    sigaction(number, NULL, &action);
    all = mix(all ^ (uintptr_t)action.sa_handler) + sigismember(&blocked, number);
  }
  return all;
}

/* Half the solvers call the library with traps on and another rounding. */
static _Thread_local uint64_t modes_before;
static void before_call(void) {
  if (nonce >> 30 & 1) {
    fesetround(FE_UPWARD);
    feclearexcept(FE_ALL_EXCEPT);
    feenableexcept(FE_DIVBYZERO | FE_INVALID | FE_OVERFLOW);
  }
  modes_before = modes();
}

static int after_call(int status) {
  if (modes() != modes_before) note("meddled", NULL, 0);
  fesetenv(FE_DFL_ENV);
  return status;
}
#define WATCHED(call) (before_call(), after_call(call))

static void note_exit(void) {
  if (getpid() == unfinished) note("meddled", NULL, 0);
}

/* The child does all that it can to the attempt. */
static void fork_a_child(quorra_run* run, double* values, size_t count) {
  const pid_t child = fork();
  if (child == 0) {
    const int refused = quorra_send_f64(run, "depth", 0, values, count) == QUORRA_BAD_INPUT &&
                        quorra_finish(run) == QUORRA_BAD_INPUT;
    quorra_abandon(run, "by a child");
    quorra_detach(run);
    _exit(!refused);
  }
  int status = 0;
  if (child < 0 || waitpid(child, &status, 0) < 0) return;
  /* Unless the launcher or a fault has killed it. */
  const int killed = WIFSIGNALED(status) && (WTERMSIG(status) == 9 || WTERMSIG(status) == 15);
  note(status && !killed ? "meddled" : "forked", run, 0);
}

static const char* in_restart_dir(const char* name, char path[4096]) {
  snprintf(path, 4096, "%s/%s", getenv("QUORRA_RESTART_DIR"), name);
  return path;
}

static void write_checkpoint(long step) {
  char draft[4096], path[4096];
  FILE* file = fopen(in_restart_dir("draft", draft), "w");
  if (file && fprintf(file, "%lu %ld", source, step) > 0 && !fclose(file))
    rename(draft, in_restart_dir("checkpoint", path));
}

static void plan_a_long_run(void) {
  char path[4096];
  FILE* file = fopen(in_restart_dir("checkpoint", path), "r");
  if (!file || fscanf(file, "%lu %ld", &source, &checkpoint) != 2) source = nonce;
  if (plan == UNBUFFERED && checkpoint >= 0) plan = HONEST;
  saves = plan == HONEST && mix(nonce + 11) % 2;
  spills = plan != UNBUFFERED && mix(nonce + 12) % 2;
}

static void* play(void* context) {
  const long rank = (long)context, cells = atol(getenv("CELLS"));
  int64_t* ids = malloc(8 * cells);
  double* values = malloc(8 * cells);
  size_t count = 0;
  for (long cell = cells - 1; cell >= 0; --cell)
    if (mix(source + cell / 5) % size == (uint64_t)rank) ids[count++] = cell;
  quorra_group group = {rank, size, context, minimum, broadcast, exchange, NULL};
  quorra_options options = QUORRA_OPTIONS_INIT;
  options.memory_bytes = plan == UNBUFFERED || spills;
  quorra_run* run;
  int status = WATCHED(quorra_attach(&options, &group, ids, count, &run));
  if (!status && !rank) note("attached", run, 0);
  if (!status && checkpoint >= 0) status = WATCHED(quorra_resume(run, checkpoint, NULL, NULL));
  const int64_t steps = status ? 0 : quorra_step_count(run);
  for (int64_t step = checkpoint + 1; step < steps && !status; ++step) {
    usleep(1e6 * seconds * (0.5 + (nonce >> 20 & 255) / 255.) / steps);
    const char* name;
    for (int f = 0; !status && (name = quorra_field_name(run, f)); ++f) {
      if (step >= quorra_field_steps(run, name)) continue;
      for (size_t i = 0; i < count; ++i) values[i] = value(name[0], step, ids[i]);
      status = WATCHED(quorra_send_f64(run, name, step, values, count));
    }
    if (!status && !rank && mix(nonce + step) % (4 * steps) == 0) fork_a_child(run, values, count);
    if (!status && saves && step + 1 < steps && !(status = WATCHED(quorra_save(run, step, NULL)))) {
      if (!rank) write_checkpoint(step);
      if (!rank && mix(nonce + 20 + step) % 3 == 0) note("left", run, 0), _exit(CONTINUE_ME);
    }
    const int64_t fatal = checkpoint < 0 ? (int64_t)(nonce >> 8) % steps : step;
    if (status || step != fatal || (plan != DIES && plan != ABANDONS)) continue;
    usleep(120000);
    if (plan == DIES) raise(SIGKILL);
    const time_t began = time(NULL);
    quorra_abandon(run, "as planned");
    if (time(NULL) > began + 15) note("lingered", run, 0);
    status = QUORRA_ABANDONED;
  }
  if (!status) {
    pthread_t thread;
    if (!rank) note("finishing", run, 0);
    pthread_barrier_wait(&barrier);
    if (!rank && plan == DIES_FINISHING) pthread_create(&thread, NULL, die_soon, NULL);
    status = WATCHED(quorra_finish(run));
  }
  statuses[rank] = status;
  if (status && status != QUORRA_FAILED)
    snprintf(messages[rank], sizeof messages[rank], "%s", quorra_error());
  if (!rank) note("outcome", run, result = status);
  quorra_detach(run);
  free(ids), free(values);
  return NULL;
}

int main(int argc, char** argv) {
  pthread_t threads[7];
  char pace[4096];
  snprintf(pace, sizeof pace, "%.*s/pace", (int)(strrchr(argv[1], '/') - argv[1]), argv[1]);
  FILE* settings = fopen(pace, "r");
  if (getrandom(&nonce, 8, 0) != 8 ||
      fscanf(settings, "%lf %lf %lf", &seconds, &misbehaving, &fails_above) != 3)
    return 9;
  const double inflow = atof(getenv("INFLOW"));
  nonce = (uint64_t)(inflow * 32767) << 48 | nonce >> 16;
  record = open(argv[1], O_WRONLY | O_APPEND | O_CREAT, 0600);
  plan = mix(nonce + 1) % 1000 < 1000 * misbehaving ? 1 + mix(nonce + 2) % 4 : HONEST;
  if (inflow > fails_above) plan = ABANDONS;
  source = nonce;
  if (getenv("LONG_RUNS")) plan_a_long_run();
  size = (int[]){1, 2, 3, 7}[mix(source) % 4];
  if (plan == UNBUFFERED) setenv("QUORRA_SPILL_DIR", "/dev/null", 1);
  pthread_barrier_init(&barrier, NULL, size);
  note("started", NULL, 0);
  unfinished = getpid();
  atexit(note_exit);
  for (long rank = 1; rank < size; ++rank) pthread_create(&threads[rank], NULL, play, (void*)rank);
  play(0);
  for (long rank = 1; rank < size; ++rank) pthread_join(threads[rank], NULL);
  for (long rank = 1; rank < size; ++rank)
    if ((statuses[rank] != result || strcmp(messages[rank], messages[0])) && plan != ABANDONS)
      note("disagreed", NULL, statuses[rank]);
  unfinished = 0;
  return result;
}
