// Leaves its loop when it is told to stop, and then finishes as usual. Prints what finish says.
// Its arguments are how it takes the signal, and the signal that comes after step 1, or 0.
#include <csignal>
#include <cstdio>
#include <quorra/quorra.hpp>

static volatile sig_atomic_t stop = 0;
static struct sigaction older;

int main(int, char** argv) try {
  const std::string how = argv[1];
  const int number = std::stoi(argv[2]), caught = number ? number : SIGTERM;
  struct sigaction action {};
  action.sa_handler = [](int) { stop = 1; };
  action.sa_flags = how == "once" ? SA_RESETHAND : 0;
  sigaction(caught, &action, nullptr);
  if (how == "early") raise(number);
  quorra::Run run({0, 1});
  run.ends_at("depth", 2);
  if (how == "chained") {
    action.sa_flags = SA_SIGINFO;
    action.sa_sigaction = [](int, siginfo_t* it, void*) { older.sa_handler(it->si_signo); };
    sigaction(caught, &action, &older);
  } else if (how == "blocked") {
    sigaddset(&action.sa_mask, caught);
    sigprocmask(SIG_BLOCK, &action.sa_mask, nullptr);
  }
  for (int step = 0; step < (how == "whole" ? 4 : 3) && (!stop || !step || how == "whole");
       ++step) {
    run.send("depth", step, std::vector{1.0, 1.0});
    if (step == 1) raise(number);
  }
  if (number && !stop && how != "blocked") return 1;
  run.finish();
} catch (const quorra::Error& error) {
  std::puts(error.what());
}
