// Whatever the coordinators answer, one line to each request, the launcher carries on, and starts
// no run that the study does not have. Nor can Slurm's output name a job that is not a number.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "api/client/decoding.h"
#include "harness.h"
#include "launcher/launcher.h"
#include "launcher/slurm_scheduler.h"
#include "platform/http/text.h"

namespace quorra {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

// Its jobs fail at once.
struct Machine : launcher::Scheduler, launcher::Workspace {
  size_t room() const override { return 4; }
  void start(launcher::JobId id, const launcher::JobSpec&) override {
    QUORRA_CHECK(id.run < most_runs);
    jobs[id] = {launcher::JobStatus::State::kEnded, "failed", id.run % 2 == 1};
  }
  const std::map<launcher::JobId, launcher::JobStatus>* poll() override { return &jobs; }
  void cancel(launcher::JobId) override {}
  void forget(launcher::JobId id) override { jobs.erase(id); }
  bool cancel_all() override { return true; }

  launcher::JobSpec prepare(launcher::JobId) override { return {}; }
  bool attaches_late(launcher::JobId) const override { return false; }
  bool was_prepared(launcher::JobId) const override { return false; }
  void release(launcher::JobId, bool) override {}
  std::string describe_parameters(RunId) override { return {}; }
  std::string quote_log(launcher::JobId, size_t) const override { return {}; }

  std::map<launcher::JobId, launcher::JobStatus> jobs;
  uint32_t most_runs = 0;  // that the study has been said to have
};

void launch(const std::vector<std::string_view>& answers) {
  Machine machine;
  size_t next = 0;
  const auto servers = launcher::servers_through([&](const std::string& target, const json&) {
    if (next == answers.size()) throw api::ApiError(0, "no more");
    try {
      json answer = api::read_answer(target, answers[next++]);
      if (!target.starts_with("/v1/attempts")) return answer;
      const uint32_t runs = answer["settings"]["run_count"];
      if (runs > 1000) throw CorruptData("it would only slow the fuzzer");
      machine.most_runs = std::max(machine.most_runs, runs);
      return answer;
    } catch (const CorruptData& fault) {
      throw api::ApiError::bad_answer(target, fault.what());
    }
  });
  launcher::Launcher launcher({.expected_capacity = 100}, *servers, machine, machine);
  launcher::LauncherClock::time_point now{1h};
  while (next < answers.size() && !launcher.step(now += 1s)) launcher.wait_reason();
  launcher.stop();
}

std::string attempt(int run, const char* state) {
  return fmt::format(R"({{"run":{},"attempt":1,"state":"{}","owner":"quorra launcher",)"
                     R"("reason":"r","counts":true}})",
                     run, state);
}

std::string news(int waiting, const std::string& ended, const std::string& open) {
  return fmt::format(
      R"({{"cursor":1,"commit_capacity":2.5,"ended":[{}],"open":[{}],"runs":{{"total":3,)"
      R"("waiting":{},"running":0,"committed":0,"failed":0,"resubmitted":0}},"settings":)"
      R"({{"run_count":3,"concurrency":3,"max_attempts":1,"paused":false}}}})"
      "\n",
      ended, open, waiting);
}

}  // namespace

void fuzz(ByteView input) {
  spdlog::set_level(spdlog::level::off);
  launch(http::split(text_of(input), '\n'));
  for (const launcher::ListedJob& job : launcher::read_squeue(std::string(text_of(input)))) {
    QUORRA_CHECK(std::isdigit(job.slurm_id.at(0)));  // it becomes an argument of scancel
    launcher::slurm_job_status(job.slurm_id, job.state, job.wait_status);
  }
}

std::vector<Bytes> fuzz_seeds() {
  const std::string all =
      attempt(0, "claimed") + "," + attempt(1, "claimed") + "," + attempt(2, "claimed");
  const std::string start = news(3, "", "") + "{\"granted\":[" + all + "]}\n";
  const std::string failures = attempt(0, "fenced") + "," + attempt(1, "fenced");
  const std::string conversations[] = {
      start + news(0, "", all) + news(0, attempt(2, "committed"), attempt(1, "live")) + "{}\n" +
          news(0, failures, "") + "{}\n" + news(1, attempt(2, "committed"), ""),
      news(0, failures + "," + attempt(2, "fenced"), "") + "{}\n",
      "4242 RUNNING 0 run:7:attempt:1\n4243 FAILED 139 run:8:attempt:2\n"};
  std::vector<Bytes> seeds;
  for (const std::string& text : conversations) seeds.push_back(joined({bytes_of(text)}));
  return seeds;
}

}  // namespace quorra
