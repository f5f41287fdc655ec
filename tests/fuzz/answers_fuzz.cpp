// Whatever a coordinator answers to a command or to an export, it is refused or can be used.
#include "api/client/decoding.h"
#include "cli/report/progress.h"
#include "cli/report/status.h"
#include "cli/report/summary.h"
#include "harness.h"
#include "platform/http/framing.h"
#include "study/run_limit.h"

namespace quorra {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

const json kMap = {{"field", "depth"}, {"epoch", 2}, {"dtype", "float32"}, {"shape", {1, 2, 1, 3}}};

struct Question {
  const char* target;
  const char* example;
  void (*use)(json answer);
};

void show_status(json status) {
  [[maybe_unused]] static const FILE* const kQuiet = std::freopen("/dev/null", "w", stdout);
  static cli::Progress progress;  // which remembers earlier answers
  progress.update(status, "");
  status["stopped"] = false;
  cli::readable_status(status, "");
}

void plan_export(json snapshot) {
  for (const char* list : {"manifest", "failed"}) {
    for (const RunId run : snapshot.at(list).get<std::vector<RunId>>()) {
      QUORRA_CHECK(run <
                   study::kMostRuns);  // an export draws the parameters of every run up to this one
    }
  }
  const std::chrono::nanoseconds pin =
      std::chrono::seconds(snapshot.at("pin_seconds").get<int64_t>());
  QUORRA_CHECK(pin >= 0s);
}

const Question kRoutes[] = {
    {"/v1/status",
     R"({"name":"a","serving":true,"waiting_for":"","epoch":2,"committed":3,"fully_replicated":true,
     "late_shards":[{"rank":"rank-0","shards":[0,1,5],"seconds":2.5}],
     "slow_runs":[{"run":3,"slowness":4.5,"progress":0.5}],
     "runs":{"total":9,"waiting":4,"running":1,"committed":3,"failed":1,"resubmitted":2},
     "settings":{"run_count":9,"concurrency":2,"max_attempts":1,"paused":false},
     "nodes":[{"name":"rank-0","role":"rank","state":"up","address":"h:1","host":"h","pid":7,
     "problem":"","primaries":1,"backups":1,"stats":{"staged_bytes":5,"stored_bytes":6}}]})",
     show_status},
    {"/v1/status",
     R"({"name":"a","serving":false,"waiting_for":"b","epoch":null,"committed":null,"runs":null,
     "settings":null,"fully_replicated":false,"late_shards":[],"slow_runs":[],"nodes":[]})",
     show_status},
    {"/v1/runs",
     R"({"next":null,"runs":[{"run":1,"state":"running","parameters":{"q":1.5},"attempts":[
     {"run":1,"attempt":1,"state":"fenced","owner":"","reason":"x","counts":true},
     {"run":1,"attempt":2,"state":"live","owner":"","progress":0.5}]}]})",
     [](json page) { cli::readable_runs(page["runs"]); }},
    {"/v1/accuracy",
     R"({"runs":3,"stride":1,"warnings":["w"],"statement":"s","verdict":"v","outside":0,
     "fields":{"depth":{"guaranteed":true,"series":9,
     "percentiles":[{"percentile":50,"bound":{"worst":0.1,"mean":0},"at_resolution":2,
     "worst_cell":7,"worst_step":1,"outside":0,
     "measured":{"worst":0,"mean":0,"series":8}}]}}})",
     [](json accuracy) { cli::readable_accuracy(accuracy); }},
    {"/v1/snapshot",
     R"({"epoch":2,"runs":2,"manifest":[7,1],"pin_seconds":600,"planned_runs":9,"failed":[3]})",
     plan_export},
};

}  // namespace

void fuzz(ByteView input) {
  Decoder decoder(input);
  const size_t choice = decoder.next<uint8_t>();
  const ByteView body = decoder.rest();
  if (choice < std::size(kRoutes)) {
    return kRoutes[choice].use(api::read_answer(kRoutes[choice].target, text_of(body)));
  }
  api::read_error(text_of(body));
  QUORRA_CHECK(api::read_map(body, kMap).size() == 6 * sizeof(float));
}

std::vector<Bytes> fuzz_seeds() {
  std::vector<Bytes> seeds;
  for (const Question& route : kRoutes) {
    api::read_answer(route.target, route.example);  // or the example is out of date
    seeds.push_back(joined({encode<uint8_t>(seeds.size()), bytes_of(route.example)}));
  }
  const Bytes other = encode<uint8_t>(seeds.size());
  seeds.push_back(joined({other, http::frame_header(kMap), Bytes(6 * sizeof(float))}));
  seeds.push_back(joined({other, bytes_of(R"({"error":"no"})")}));
  return seeds;
}

}  // namespace quorra
