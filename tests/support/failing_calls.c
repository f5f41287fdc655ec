// Preloaded into `quorra`. Makes system calls fail, by the rule in the file that $FAULT_RULE names.
//
// The rule is one line, "CALLS ERRNO PER_MILLE MOST WHO PATH", and may be changed at any time.
//   CALLS      names, between commas: ",open,read,"
//   ERRNO      a number; 0 for a short transfer; or -1 to hold the call while the rule lasts,
//              for at most 20 s
//   MOST       how many calls may fail, in all processes together
//   WHO, PATH  what the command line (with _ for a space) and the file's path must contain
// Each failure is noted in $FAULT_RULE.log.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static struct {
  char text[2048];
  int used;
} * rule;  // a negative `used` spares so many calls first
static char who[1024], log_path[1024];

__attribute__((constructor)) static void begin(int count, char** words) {
  const char* file = getenv("FAULT_RULE");
  if (!file || strcmp(program_invocation_short_name, "quorra")) return;
  for (int i = 0; i < count && i < 5; ++i)
    snprintf(who + strlen(who), 200, "%s_", i ? words[i] : "quorra");
  snprintf(log_path, sizeof log_path, "%s.log", file);
  const int fd = syscall(SYS_openat, AT_FDCWD, file, O_RDWR);
  if (fd < 0) return;
  rule = (void*)syscall(SYS_mmap, 0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  syscall(SYS_close, fd);
}

static unsigned dice(void) {
  unsigned value;
  syscall(SYS_getrandom, &value, sizeof value, 0);
  return value;
}

// -1 if the call is to go ahead, 0 if it is to be short, or else its errno.
static int verdict(const char* call, int fd, const char* name) {
  if (!rule || !rule->text[0]) return -1;
  char text[2048], calls[512], wanted_who[256], wanted_path[1024], key[32], path[2048] = "";
  int error, per_mille, most;
  const int saved = errno;
  memcpy(text, rule->text, sizeof text);
  snprintf(key, sizeof key, ",%s,", call);
  if (!strstr(text, key) ||
      sscanf(text, "%511s %d %d %d %255s %1023s", calls, &error, &per_mille, &most, wanted_who,
             wanted_path) != 6 ||
      !strstr(who, wanted_who) || dice() % 1000 >= (unsigned)per_mille)
    return errno = saved, -1;
  int through = 0;  // a path that leads through a descriptor stands for its folder's
  if (name && sscanf(name, "/proc/self/fd/%d/%n", &fd, &through) == 1) {
    name = through ? name + through : NULL;
  }
  if (fd >= 0 && !(name && *name == '/')) {
    char link[40];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    syscall(SYS_readlinkat, AT_FDCWD, link, path, 1000);
    if (name) strcat(path, "/");
  }
  strncat(path, name ? name : fd < 0 ? "none" : "", 1000);
  if (!strstr(path, wanted_path) || strstr(path, "/logs/") ||
      (unsigned)__atomic_fetch_add(&rule->used, 1, __ATOMIC_SEQ_CST) >= (unsigned)most)
    return errno = saved, -1;
  const int log = syscall(SYS_openat, AT_FDCWD, log_path, O_WRONLY | O_APPEND | O_CREAT, 0666);
  syscall(SYS_write, log, text,
          snprintf(text, sizeof text, "%.60s%d %s %.900s\n", who, getpid(), call, path));
  syscall(SYS_close, log);
  for (int waited = 0; error < 0 && rule->text[0] && waited < 2000; ++waited) usleep(10000);
  return errno = saved, error;
}

#define NEXT(f)                             \
  ({                                        \
    static __typeof__(f)* next;             \
    if (!next) next = dlsym(RTLD_NEXT, #f); \
    next;                                   \
  })
#define MAY_FAIL(call, fd, name, result) \
  const int v = verdict(call, fd, name); \
  if (v > 0) return errno = v, result
#define SIMPLE(call, f, fd, name, parameters, arguments) \
  int f parameters {                                     \
    MAY_FAIL(call, fd, name, -1);                        \
    return NEXT(f) arguments;                            \
  }
#define SHORT(n) (v == 0 && (n) > 1 ? 1 + dice() % ((n)-1) : (n))
#define LAST(type, after)     \
  ({                          \
    va_list l;                \
    va_start(l, after);       \
    type x = va_arg(l, type); \
    va_end(l);                \
    x;                        \
  })

int open(const char* p, int flags, ...) {
  MAY_FAIL(flags & O_DIRECT ? "direct" : flags & O_CREAT ? "create" : "open", -1, p, -1);
  return NEXT(open)(p, flags, LAST(int, flags));
}
int openat(int d, const char* p, int flags, ...) {
  MAY_FAIL(flags & O_CREAT ? "create" : "open", d, p, -1);
  return NEXT(openat)(d, p, flags, LAST(int, flags));
}
int fcntl(int fd, int command, ...) {
  const int locks = command == F_SETLK || command == F_SETLKW;
  MAY_FAIL(command == F_GETLK ? "getlk" : locks ? "setlk" : "fcntl", fd, 0, -1);
  return NEXT(fcntl)(fd, command, LAST(void*, command));
}
// As on NFS: the writes seemed to succeed, but the server has refused them.
static int refused(int fd) {
  const int v = (syscall(SYS_fcntl, fd, F_GETFL) & O_ACCMODE) ? verdict("close", fd, 0) : -1;
  if (v > 0) syscall(SYS_ftruncate, fd, 0);
  return v;
}
int close(int fd) {
  const int v = rule && rule->text[0] ? refused(fd) : -1, result = NEXT(close)(fd);
  return v > 0 ? errno = v, -1 : result;
}
int fclose(FILE* file) {
  const int v = rule && rule->text[0] ? refused(fileno(file)) : -1, result = NEXT(fclose)(file);
  return v > 0 ? errno = v, EOF : result;
}
ssize_t read(int fd, void* b, size_t n) {
  MAY_FAIL("read", fd, 0, -1);
  return NEXT(read)(fd, b, SHORT(n));
}
ssize_t write(int fd, const void* b, size_t n) {
  MAY_FAIL("write", fd, 0, -1);
  return NEXT(write)(fd, b, SHORT(n));
}
ssize_t pread(int fd, void* b, size_t n, off_t at) {
  MAY_FAIL("read", fd, 0, -1);
  return NEXT(pread)(fd, b, SHORT(n), at);
}
ssize_t pwrite(int fd, const void* b, size_t n, off_t at) {
  MAY_FAIL("write", fd, 0, -1);
  return NEXT(pwrite)(fd, b, SHORT(n), at);
}
ssize_t pread64(int fd, void* b, size_t n, off_t at) { return pread(fd, b, n, at); }
ssize_t pwrite64(int fd, const void* b, size_t n, off_t at) { return pwrite(fd, b, n, at); }
ssize_t pwritev(int fd, const struct iovec* parts, int n, off_t at) {
  MAY_FAIL("write", fd, 0, -1);
  return v == 0 ? NEXT(pwrite)(fd, parts->iov_base, 4096, at) : NEXT(pwritev)(fd, parts, n, at);
}
ssize_t recv(int fd, void* b, size_t n, int f) {
  MAY_FAIL("recv", fd, 0, -1);
  return NEXT(recv)(fd, b, SHORT(n), f);
}
ssize_t send(int fd, const void* b, size_t n, int f) {
  MAY_FAIL("send", fd, 0, -1);
  return NEXT(send)(fd, b, SHORT(n), f);
}
static const struct iovec* first_part(const struct msghdr* m) {
  const struct iovec* part = m->msg_iov;
  while (part->iov_len == 0 && part + 1 < m->msg_iov + m->msg_iovlen) ++part;
  return part;
}
ssize_t recvmsg(int fd, struct msghdr* m, int f) {
  MAY_FAIL("recv", fd, 0, -1);
  if (v < 0 || !m->msg_iovlen) return NEXT(recvmsg)(fd, m, f);
  return NEXT(recv)(fd, first_part(m)->iov_base, SHORT(first_part(m)->iov_len), f);
}
ssize_t sendmsg(int fd, const struct msghdr* m, int f) {
  MAY_FAIL("send", fd, 0, -1);
  if (v < 0 || !m->msg_iovlen) return NEXT(sendmsg)(fd, m, f);
  return NEXT(send)(fd, first_part(m)->iov_base, SHORT(first_part(m)->iov_len), f & ~MSG_MORE);
}
void* mmap(void* at, size_t n, int p, int f, int fd, off_t o) {
  MAY_FAIL("mmap", -1, 0, MAP_FAILED);
  return NEXT(mmap)(at, n, p, f, fd, o);
}
DIR* opendir(const char* p) {
  MAY_FAIL("open", -1, p, NULL);
  return NEXT(opendir)(p);
}
struct dirent* readdir(DIR* d) {
  MAY_FAIL("readdir", dirfd(d), 0, NULL);
  return NEXT(readdir)(d);
}
int pthread_create(pthread_t* t, const pthread_attr_t* a, void* (*f)(void*), void* x) {
  MAY_FAIL("thread", -1, 0, v);
  return NEXT(pthread_create)(t, a, f, x);
}
// "unlock" is no call. It drops all of a process's locks without a word, as a file server does that
// has evicted its client. Each process examines its lock file at least twice a second.
static void may_unlock(int fd) {
  if (verdict("unlock", fd, 0) < 0) return;
  for (fd = 3; fd < 256; ++fd) {
    syscall(SYS_fcntl, fd, F_SETLK, &(struct flock){.l_type = F_UNLCK});
    syscall(SYS_flock, fd, LOCK_UN);
  }
}
int fstat(int fd, struct stat* s) {
  may_unlock(fd);
  MAY_FAIL("stat", fd, 0, -1);
  return NEXT(fstat)(fd, s);
}
int fstatvfs(int fd, struct statvfs* s) {
  MAY_FAIL("stat", fd, 0, -1);
  return NEXT(fstatvfs)(fd, s);
}
// A process is started just after its pipe is made, and vfork cannot be wrapped.
SIMPLE("spawn", pipe2, -1, 0, (int e[2], int f), (e, f))
SIMPLE("sync", fsync, fd, 0, (int fd), (fd))
SIMPLE("sync", fdatasync, fd, 0, (int fd), (fd))
SIMPLE("rename", rename, -1, b, (const char* a, const char* b), (a, b))
SIMPLE("rename", renameat, d, b, (int c, const char* a, int d, const char* b), (c, a, d, b))
SIMPLE("unlink", unlink, -1, p, (const char* p), (p))
SIMPLE("unlink", remove, -1, p, (const char* p), (p))
SIMPLE("unlink", unlinkat, d, p, (int d, const char* p, int f), (d, p, f))
SIMPLE("create", mkdir, -1, p, (const char* p, mode_t m), (p, m))
SIMPLE("stat", stat, -1, p, (const char* p, struct stat* s), (p, s))
SIMPLE("stat", lstat, -1, p, (const char* p, struct stat* s), (p, s))
SIMPLE("stat", access, -1, p, (const char* p, int m), (p, m))
SIMPLE("flock", flock, fd, 0, (int fd, int how), (fd, how))
SIMPLE("kill", kill, -1, 0, (pid_t p, int n), (p, n))
SIMPLE("socket", socket, -1, 0, (int a, int b, int c), (a, b, c))
SIMPLE("accept", accept4, -1, 0, (int s, __SOCKADDR_ARG a, socklen_t* n, int f), (s, a, n, f))
SIMPLE("accept", accept, -1, 0, (int s, __SOCKADDR_ARG a, socklen_t* n), (s, a, n))
SIMPLE("connect", connect, -1, 0, (int s, __CONST_SOCKADDR_ARG a, socklen_t n), (s, a, n))
