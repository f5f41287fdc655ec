// A study's file and its table of parameters are refused, or else give a layout and a design.
#include "study/config/study_file.h"

#include "harness.h"
#include "platform/http/text.h"
#include "study/sampling/placeholder_check.h"
#include "study/sampling/saved_table.h"

namespace quorra {
namespace {

constexpr char kSeparator = '\f';
constexpr uint32_t kMostRunsDrawn = 100;

void read(ByteView input) {
  const auto [text, table] = http::cut(text_of(input), kSeparator);
  const study::Study study = study::parse_study(std::string(text), "study.toml", fresh_folder(),
                                                study::plain_csv(table, "design.csv", {"model"}));
  QUORRA_CHECK(study.fresh_layout().shards() > 0);
  const uint32_t runs = std::min(study.runs.count, kMostRunsDrawn);
  study::draw_parameters(study.design, runs, runs).describe(0);
  study::PlaceholderCheck check(study.design, runs);
  study::fill(text, {{"a", "1.5"}});
  check.add_template("in.txt", text);
  check.finish();
}

}  // namespace

void fuzz(ByteView input) try { read(input); } catch (const UserError&) {
}

std::vector<Bytes> fuzz_seeds() {
  const Bytes seed = joined({bytes_of(R"(name = "a"
cells = 400
steps = 30
gauges = [200]
percentiles = [5, 99.5]
estimator = "compact"
fields.depth = {units = "m", precision = "float64", after_end = "last"}
fields.hazard.expression = "where(depth > 1 and not 'peak' < 2, -depth^2, 0.5) / 3"
fields.volume.total = "cell_area * hazard"
fields.peak = {derive = "at_peak", from = "depth", peak_of = "depth"}
mesh = {shape = [20, 20], origin = [0, 1], spacing = [1, 2]}
time = {start = 1, step = 2}
design = {table = "design.csv", sampling = "latin-hypercube"}
[parameters]
a = {distribution = "extreme-value", location = 400, scale = 100}
b = {distribution = "lognormal", median = 0.02, sigma = 0.15}
c = {distribution = "uniform", min = 1, max = 2}
[runs]
count = 2
concurrency = 4
silence_timeout = 3
command = ["solver", "{a}", "{model}"]
environment = {B = "{b}"}
[server]
ranks = 3
replicas = 2
)"),
                             encode(kSeparator), bytes_of("run,model\n0,\"k,\"\"e\"\r\n1,2.5\n")});
  read(seed);
  return {seed};
}

}  // namespace quorra
