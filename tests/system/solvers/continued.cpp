// The same run as continued.py's. It has no state of its own to keep.
#include <algorithm>
#include <numeric>
#include <quorra/quorra.hpp>

int main() {
  std::vector<int64_t> cells(1000);
  std::iota(cells.begin(), cells.end(), 0);
  quorra::Run run(cells);
  const int64_t first = std::max<int64_t>(run.resume(), 0);
  std::vector<double> depth(cells.size());
  for (int64_t step = first; step < run.steps(); ++step) {
    if (step == first + 4) {
      run.save(step);
      return 75;
    }
    for (const int64_t cell : cells)
      depth[cell] = double((run.id() + 1) * std::max<int64_t>((cell + 5 * step) % 12 - step, 0));
    run.send("depth", step, depth);
  }
  run.finish();
}
