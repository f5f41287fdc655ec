// Two cells, sent four times in each of the study's first two steps, as doubles and floats in turn.
#include <quorra/quorra.hpp>

int main() {
  quorra::Run run({0, 1});
  const double step = run.step_times("depth").at(1);
  run.ends_at("depth", 2 * step);
  for (int i = 0; i <= 8; ++i) {
    const float floats[] = {float(i), float(-i)};
    i % 2 ? run.send_at("depth", i * step / 4, floats, 2)
          : run.send_at("depth", i * step / 4, std::vector<double>(floats, floats + 2));
  }
  run.finish();
}
