// Has cells 3 and 1, and declares the number in its first argument.
#include <quorra/quorra.hpp>

int main(int, char** argv) try {
  quorra::Run run({3, 1});
  run.declare_footprint(std::stoi(argv[1]));
  run.send("depth", 0, std::vector<double>{3, 1});
  run.finish();
} catch (const quorra::Error&) {
  return 1;
}
