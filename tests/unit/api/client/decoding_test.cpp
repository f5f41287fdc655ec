#include "api/client/decoding.h"

#include <gtest/gtest.h>

#include "estimator/estimator.h"
#include "platform/http/framing.h"

namespace quorra::api {
namespace {

using nlohmann::json;

TEST(Answers, ASnapshotMustListDifferentRunsThatAStudyCouldHave) {
  const auto read = [](const json& change) {
    json snapshot = {{"epoch", 2},         {"runs", 2},         {"manifest", {5, 1}},
                     {"pin_seconds", 600}, {"planned_runs", 9}, {"failed", {3}}};
    snapshot.update(change);
    read_answer("/v1/snapshot?epoch=2", snapshot.dump());
  };
  read({{"a member that is added later", 1}});
  for (const char* change :
       {R"({"manifest":[5,5]})", R"({"manifest":[5,4000000000]})", R"({"manifest":[5,-1]})",
        R"({"manifest":[5]})", R"({"epoch":4294967296})", R"({"epoch":1.5})",
        R"({"pin_seconds":1e300})", R"({"pin_seconds":null})", R"({"failed":[9]})",
        R"({"failed":[5]})"}) {
    EXPECT_THROW(read(json::parse(change)), CorruptData) << change;
  }
}

TEST(Answers, TheLargestStudyIsWithinRange) {
  for (const estimator::EstimatorKind kind :
       {estimator::EstimatorSpec().kind, estimator::EstimatorKind::kCompact}) {
    const auto estimator = estimator::make_estimator({.kind = kind, .planned_runs = UINT32_MAX},
                                                     estimator::Precision::kFloat32);
    const json settings = {{"run_count", estimator->max_runs()},
                           {"concurrency", 1},
                           {"max_attempts", 1},
                           {"paused", false}};
    read_answer("/v1/settings", settings.dump());
  }
}

TEST(Answers, SoIsTheLargestWithAStatedErrorOrScenarios) {
  for (const uint32_t runs : {4'194'304, 100'000'000}) {
    const json settings = {
        {"run_count", runs}, {"concurrency", 1}, {"max_attempts", 1}, {"paused", false}};
    EXPECT_NO_THROW(read_answer("/v1/settings", settings.dump()));
  }
}

TEST(Answers, NestingThatWouldOverflowTheStackIsRefused) {
  const std::string deep = "{\"a\":" + std::string(500'000, '[') + std::string(500'000, ']') + "}";
  EXPECT_THROW(read_answer("/v1/anything", deep), CorruptData);
  EXPECT_EQ(read_error(deep), "");
}

TEST(Answers, AMapMustBeTheOneThatWasAskedForAndWhole) {
  const json asked = {{"epoch", 7}, {"dtype", "float64"}, {"shape", {1, 1, 2, 3}}};
  const auto read = [&](const json& change, size_t bytes) {
    json header = asked;
    header.update(change);
    Bytes body = http::frame_header(header);
    body.resize(body.size() + bytes);
    return read_map(body, asked).size();
  };
  EXPECT_EQ(read(json::object(), 48), 48);
  EXPECT_THROW(read(json::object(), 40), CorruptData);
  EXPECT_THROW(read({{"epoch", 6}}, 48), CorruptData);
  EXPECT_THROW(read({{"shape", {1, 1, 3, 2}}}, 48), CorruptData);
}

}  // namespace
}  // namespace quorra::api
