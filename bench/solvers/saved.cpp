// The same as saved.c.
#include <chrono>
#include <iostream>
#include <numeric>
#include <quorra/quorra.hpp>

int main(int argc, char** argv) {
  std::vector<int64_t> ids(std::stoul(argv[argc - 1]));
  std::iota(ids.begin(), ids.end(), 0);
  quorra::Run run(ids);
  auto began = std::chrono::steady_clock::now();
  const bool found = run.resume() >= 0;
  if (!found) {
    std::vector<float> values(ids.size());
    for (int64_t step = 0; step < run.steps(); ++step) {
      std::iota(values.begin(), values.end(), step);
      run.send("depth", step, values);
    }
    began = std::chrono::steady_clock::now();
    run.save(0);
  }
  std::cout << std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
  if (found) run.finish();
}
