// Forks after every step. The children use the inherited handle, destroy it and exit.
#include <sys/wait.h>
#include <unistd.h>

#include <numeric>
#include <quorra/quorra.hpp>

int main() {
  std::vector<int64_t> ids(1000);
  std::iota(ids.begin(), ids.end(), 0);
  quorra::Run run(ids);
  for (int step = 0; step < run.steps(); ++step) {
    run.send("depth", step, std::vector<double>(ids.size(), step));
    for (int child = 0; child < 25; ++child) {
      if (fork() == 0) {
        try {
          if (child % 2 == 0) run.finish();
          return child % 2 == 0;
        } catch (const quorra::Error& error) {
          return error.status() != QUORRA_BAD_INPUT;
        }
      }
      int status = 1;
      if (wait(&status) < 0 || status != 0) return 1;
    }
  }
  run.finish();
}
