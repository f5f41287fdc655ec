// Prints the median seconds for one send of each field. Usage: sends step|time CELLS
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <numeric>
#include <quorra/quorra.hpp>
#include <random>

int main(int, char** argv) {
  std::vector<int64_t> ids(std::stoul(argv[2]));
  std::iota(ids.begin(), ids.end(), 0);
  quorra::Run run(ids);
  const bool by_time = argv[1] == std::string("time");
  const std::vector<std::string> fields = run.fields();
  std::vector<double> values(ids.size() + run.steps()), seconds;
  std::mt19937 random(run.id());
  for (double& value : values) value = std::max(std::normal_distribution()(random), 0.0);
  for (int step = 0; step < run.steps(); ++step) {
    const auto began = std::chrono::steady_clock::now();
    for (const std::string& field : fields) {
      by_time ? run.send_at(field, step, &values[step], ids.size())
              : run.send(field, step, &values[step], ids.size());
    }
    seconds.push_back(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
  }
  run.finish();
  std::ranges::sort(seconds);
  std::printf("%g\n", seconds[seconds.size() / 2]);
}
