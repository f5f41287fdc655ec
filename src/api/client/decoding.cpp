#include "api/client/decoding.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "platform/base/codec.h"
#include "platform/base/errors.h"
#include "platform/http/text.h"
#include "study/run_limit.h"

namespace quorra::api {
namespace {

using nlohmann::json;
using study::kMostRuns;

constexpr int kDeepest = 16;   // copying or printing a value recurses
constexpr double kHuge = 9e9;  // of runs a second; or of seconds, which must fit a Duration

void require(bool condition, std::string_view name, std::string_view what) {
  if (!condition) throw CorruptData(fmt::format("its '{}' is not {}", name, what));
}

void check_depth(const json& value, int depth = 0) {
  if (depth > kDeepest) throw CorruptData("it is nested too deeply");
  if (!value.is_structured()) return;
  for (const json& inner : value) check_depth(inner, depth + 1);
}

json parse_object(std::string_view text) {
  json parsed = json::parse(text, nullptr, false);
  if (!parsed.is_object()) throw CorruptData("it is not a JSON object");
  check_depth(parsed);
  return parsed;
}

// Each of these returns a member of an object, or throws.

const json& member(const json& of, const char* name) {
  if (!of.contains(name)) throw CorruptData(fmt::format("it has no '{}'", name));
  return of[name];
}

const json& list(const json& of, const char* name) {
  require(member(of, name).is_array(), name, "a list");
  return of[name];
}

const json& object(const json& of, const char* name) {
  require(member(of, name).is_object(), name, "an object");
  return of[name];
}

const std::string& text(const json& of, const char* name) {
  require(member(of, name).is_string(), name, "text");
  return of[name].get_ref<const std::string&>();
}

bool flag(const json& of, const char* name) {
  require(member(of, name).is_boolean(), name, "true or false");
  return of[name];
}

uint64_t whole(const json& of, const char* name, uint64_t most = UINT32_MAX) {
  const json& value = member(of, name);
  require(value.is_number_unsigned() && value.get<uint64_t>() <= most, name,
          "a whole number within range");
  return value;
}

double real(const json& of, const char* name, double most) {
  const json& value = member(of, name);
  require(value.is_number() && value.get<double>() >= 0 && value.get<double>() <= most, name,
          "a number within range");
  return value;
}

void check_settings(const json& settings) {
  whole(settings, "run_count", kMostRuns);
  whole(settings, "concurrency");
  whole(settings, "max_attempts");
  flag(settings, "paused");
}

void check_definition(const json& answer) {
  if (answer.contains("definition")) text(answer, "definition");
}

void check_missing(const json& answer) {
  const json& missing = member(answer, "missing");
  require(missing.is_array() && std::ranges::all_of(missing, &json::is_number_unsigned), "missing",
          "a list of whole numbers");
}

void check_counts(const json& runs) {
  uint64_t left = whole(runs, "total", kMostRuns);
  for (const char* state : {"committed", "failed", "running", "waiting"}) {
    left -= whole(runs, state, left);
  }
  whole(runs, "resubmitted", UINT64_MAX);
}

void check_attempt(const json& attempt) {
  static const std::set<std::string> kStates = {"claimed", "live", "committed", "fenced"};
  whole(attempt, "run", kMostRuns - 1);
  require(whole(attempt, "attempt", UINT32_MAX - 1) > 0, "attempt", "1 or more");
  require(kStates.contains(text(attempt, "state")), "state", "that of an attempt");
  text(attempt, "owner");
  if (attempt.contains("reason")) text(attempt, "reason");
  for (const char* name : {"counts", "final"}) {
    if (attempt.contains(name)) flag(attempt, name);
  }
}

void check_attempts(const json& of, const char* name) {
  std::ranges::for_each(list(of, name), check_attempt);
}

void check_node(const json& node) {
  for (const char* name : {"name", "role", "state", "address", "host"}) text(node, name);
  whole(node, "pid");
  if (node.contains("problem")) text(node, "problem");
  if (!node.contains("stats")) return;
  whole(node, "primaries");
  whole(node, "backups");
  for (const json& figure : object(node, "stats")) require(figure.is_number(), "stats", "numbers");
}

void check_missing_vote(const json& vote) {
  text(vote, "rank");
  for (const char* name : {"replaceable", "certain"}) flag(vote, name);
}

void check_late_shards(const json& late) {
  text(late, "rank");
  real(late, "seconds", kHuge);
  for (const json& shard : list(late, "shards")) {
    require(shard.is_number_unsigned() && shard.get<uint64_t>() < UINT32_MAX, "shards", "shards");
  }
}

void check_slow_run(const json& run) {
  whole(run, "run", kMostRuns - 1);
  real(run, "slowness", kHuge);
  real(run, "progress", kHuge);
}

void check_status(const json& status) {
  text(status, "name");
  text(status, "waiting_for");
  flag(status, "fully_replicated");
  if (status.contains("checking")) flag(status, "checking");
  if (status.contains("weakness")) text(status, "weakness");
  std::ranges::for_each(list(status, "nodes"), check_node);
  if (status.contains("missing_votes"))
    std::ranges::for_each(list(status, "missing_votes"), check_missing_vote);
  std::ranges::for_each(list(status, "late_shards"), check_late_shards);
  std::ranges::for_each(list(status, "slow_runs"), check_slow_run);
  if (!flag(status, "serving")) {
    for (const char* name : {"epoch", "committed", "runs", "settings"}) {
      require(member(status, name).is_null(), name, "null, though nothing is serving");
    }
    return require(status["waiting_for"] != "", "waiting_for", "given, though nothing is serving");
  }
  whole(status, "epoch");
  whole(status, "committed", kMostRuns);
  check_counts(member(status, "runs"));
  check_settings(member(status, "settings"));
}

void check_pin(const json& snapshot) {
  whole(snapshot, "epoch");
  real(snapshot, "pin_seconds", kHuge);
}

void check_snapshot(const json& snapshot) {
  check_definition(snapshot);
  check_pin(snapshot);
  if (snapshot.contains("epoch_bookmark")) text(snapshot, "epoch_bookmark");
  std::set<uint64_t> runs;
  for (const json& run : list(snapshot, "manifest")) {
    require(run.is_number_unsigned() && run.get<uint64_t>() < kMostRuns &&
                runs.insert(run.get<uint64_t>()).second,
            "manifest", "a list of different runs");
  }
  require(whole(snapshot, "runs") == runs.size(), "runs", "the length of its manifest");
  const uint64_t planned = whole(snapshot, "planned_runs", kMostRuns);
  for (const json& run : list(snapshot, "failed")) {
    require(run.is_number_unsigned() && run.get<uint64_t>() < planned &&
                runs.insert(run.get<uint64_t>()).second,
            "failed", "a list of other planned runs");
  }
}

void check_accuracy(const json& accuracy) {
  whole(accuracy, "runs", kMostRuns);
  whole(accuracy, "stride");
  list(accuracy, "warnings");
  text(accuracy, "statement");
  text(accuracy, "verdict");
  whole(accuracy, "outside", UINT64_MAX);
  for (const json& field : object(accuracy, "fields")) {
    flag(field, "guaranteed");
    whole(field, "series", UINT64_MAX);
    const bool is_in_units = field.contains("absolute_error");
    if (is_in_units) text(field, "units");
    for (const json& figures : list(field, "percentiles")) {
      if (is_in_units) object(figures, "measured_in_units");
      real(figures, "percentile", 100);
      object(figures, "bound");
      whole(figures, "worst_cell", UINT64_MAX);
      whole(figures, "worst_step");
      whole(figures, "outside", UINT64_MAX);
      whole(figures, "at_resolution", UINT64_MAX);
      whole(object(figures, "measured"), "series", UINT64_MAX);
    }
  }
}

void check_runs(const json& page) {
  if (!member(page, "next").is_null()) whole(page, "next", kMostRuns);
  for (const json& run : list(page, "runs")) {
    whole(run, "run", kMostRuns - 1);
    text(run, "state");
    object(run, "parameters");
    check_attempts(run, "attempts");
  }
}

void check_news(const json& news) {
  check_definition(news);
  whole(news, "cursor", UINT64_MAX);
  real(news, "commit_capacity", kHuge);
  check_counts(member(news, "runs"));
  check_settings(member(news, "settings"));
  check_attempts(news, "ended");
  check_attempts(news, "open");
}

// It goes into the client's next request.
void check_bookmark(const std::string& bookmark) {
  require(bookmark.size() == 32 && bookmark.find_first_not_of("0123456789abcdef") == bookmark.npos,
          "bookmark", "32 hexadecimal digits");
}

// Of the other routes, Quorra's clients read nothing.
const std::map<std::string_view, void (*)(const json&)> kChecks = {
    {"/v1/accuracy", check_accuracy},
    {"/v1/attempts", check_news},
    {"/v1/claims", [](const json& answer) { check_attempts(answer, "granted"); }},
    {"/v1/drain",
     [](const json& answer) {
       whole(answer, "shards");
       flag(answer, "votes");
       whole(answer, "handoffs");
     }},
    {"/v1/launcher", [](const json& answer) { whole(answer, "silent_s"); }},
    {"/v1/leases", [](const json& answer) { whole(answer, "term", UINT64_MAX); }},
    {"/v1/leader", [](const json& answer) { flag(answer, "leading"); }},
    {"/v1/proposals", check_missing},
    {"/v1/runs", check_runs},
    {"/v1/settings", check_settings},
    {"/v1/snapshot", check_snapshot},
    {"/v1/status", check_status},
    {"/v1/tolerances",
     [](const json& answer) {
       whole(answer, "runs", kMostRuns);
       flag(answer, "met");
       text(answer, "verdict");
     }},
};

}  // namespace

json read_answer(std::string_view target, std::string_view body) {
  json answer = parse_object(body);
  if (answer.contains("bookmark")) check_bookmark(text(answer, "bookmark"));
  const auto check = kChecks.find(http::cut(target, '?').first);
  if (target.starts_with("/v1/snapshot?manifest=digest")) {
    check_pin(answer);
  } else if (check != kChecks.end()) {
    check->second(answer);
  }
  return answer;
}

ByteView read_map(ByteView body, const json& expected) {
  Decoder decoder(body);
  const json header = parse_object(decoder.next<std::string>());
  for (const auto& [name, value] : expected.items()) {
    require(member(header, name.c_str()) == value, name, "what was asked for");
  }
  size_t bytes = expected.at("dtype") == "float64" ? sizeof(double) : sizeof(float);
  for (const json& length : expected.at("shape")) bytes *= length.get<size_t>();
  const ByteView values = decoder.rest();
  if (values.size() != bytes) throw CorruptData("it has the wrong number of values");
  return values;
}

std::string read_error(std::string_view body) try {
  return text(parse_object(body), "error");
} catch (const CorruptData&) {
  return "";
}

}  // namespace quorra::api
