// A request for maps is refused, or puts every selected cell in its place. The other queries take
// any answer from a rank, or refuse it.
#include "api/service/routes.h"
#include "api/service/selection.h"
#include "estimator/accuracy.h"
#include "harness.h"
#include "platform/http/framing.h"
#include "platform/http/text.h"
#include "small_study.h"

namespace quorra {
namespace {

constexpr api::RouteContext::MakeQuery kQueries[] = {api::map_query,    api::accuracy_query,
                                                     api::gauge_query,  api::convergence_query,
                                                     api::values_query, api::tolerance_query};
const study::Layout& layout() { return small_study().layout; }

float label(uint64_t cell, uint32_t step) { return cell * layout().fields[0].steps + step; }

// What a rank would answer, if every map held its cells' labels.
std::vector<float> labels(const wire::Read& read, uint32_t step) {
  const auto& map = std::get<estimator::MapQuestion>(read.question);
  std::vector<float> values;
  for (uint64_t row = 0; row < read.rows; ++row) {
    for (size_t layer = 0; layer < map.statistics.size() * map.planes.size(); ++layer) {
      for (uint64_t cell = map.first_cell; cell < map.end_cell; cell += map.stride) {
        QUORRA_CHECK(layout().places[0].shard_of(cell + row * read.row_pitch) == read.shard);
        values.push_back(label(cell + row * read.row_pitch, step));
      }
    }
  }
  return values;
}

void check_labels(const api::Selection& selection, ByteView body) {
  Decoder values(http::unframe(body).arrays);
  for (size_t layer = 0; layer < selection.layers(); ++layer) {
    for (const uint32_t step : selection.steps) {
      for (const api::Range& row : selection.rows) {
        for (uint64_t i = 0; i < row.count; ++i) {
          QUORRA_CHECK(row.at(i) < layout().places[0].cells);
          QUORRA_CHECK(values.next<float>() == label(row.at(i), step));
        }
      }
    }
  }
  QUORRA_CHECK(values.rest().empty());
}

}  // namespace

// The input is the kind of query, its target, a newline and what every rank answers.
void fuzz(ByteView input) try {
  Decoder decoder(input);
  const auto make = kQueries[decoder.next<uint8_t>() % std::size(kQueries)];
  const auto [target, answer] = http::cut(text_of(decoder.rest()), '\n');
  http::Request request;
  http::parse_target(target, request);
  api::Call call(request, [](const http::Response&) {});
  call.argument = "depth";
  if (make == api::values_query && call.text("box")) return;  // its route refuses that

  const api::Snapshot snapshot{
      .epoch = 1, .manifest = api::Manifest({4, 0, 2}), .uncounted = {.by_scenario = {0}}};
  const std::unique_ptr<api::Query> query = make(small_study(), call);
  query->memory(snapshot);
  const std::vector<wire::Read> parts = query->plan(snapshot);
  for (size_t part = 0; part < parts.size(); ++part) {
    for (size_t index = 0; const uint32_t step : parts[part].steps) {
      const auto map = make == api::map_query ? labels(parts[part], step) : std::vector<float>{};
      query->take(part, index++, map.empty() ? bytes_of(answer) : std::as_bytes(std::span(map)));
    }
  }
  const Buffer body = query->finish();
  if (make == api::map_query && query->content_type() == http::kFramedType) {
    check_labels(api::parse_selection(small_study(), layout().fields[0], call), body.view());
  }
} catch (const http::Error&) {
}

std::vector<Bytes> fuzz_seeds() {
  const auto seed = [](uint8_t kind, std::string_view target, const Bytes& answer = {}) {
    return joined({encode(kind), bytes_of(target), bytes_of("\n"), answer});
  };
  const Bytes kept = encode(std::vector<estimator::KeptSeries>{{7, {1, 3, 2}}});
  return {seed(0, "/?statistics=p5,min,exceed:1&planes=lower,upper&steps=2,0:2&cells=3:950:7"),
          seed(0, "/?box=1:18:3,2:9:2,1:4&manifest=false&epoch=1"),
          seed(0, "/?box=0:21,0:10:3,2&format=json"),
          seed(1, "/?stride=2", encode(estimator::AccuracySummary{.percentiles = {{50}}})),
          seed(2, "/?cell=7&percentiles=1,50&values=true", kept),
          seed(3, "/", kept),
          seed(4, "/?runs=1:3&cells=7", Bytes(8)),
          seed(5, "/", encode(std::vector<estimator::Confidence>(5, {1, 2, 4})))};
}

}  // namespace quorra
