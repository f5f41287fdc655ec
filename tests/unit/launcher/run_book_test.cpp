#include "launcher/run_book.h"

#include <gtest/gtest.h>

namespace quorra::launcher {
namespace {

using nlohmann::json;

json attempt(RunId run, const char* state) {
  return {{"run", run}, {"attempt", 1}, {"state", state}};
}

// A study of three runs, of which run 0 is committed.
class BadNews : public testing::Test {
 protected:
  json answer = {
      {"cursor", 1},
      {"ended", {attempt(0, "committed")}},
      {"open", json::array()},
      {"runs", {{"waiting", 2}}},
      {"commit_capacity", 0},
      {"settings", {{"run_count", 3}, {"concurrency", 1}, {"max_attempts", 1}, {"paused", false}}}};
  std::unique_ptr<Servers> servers = servers_through([this](auto&, auto&) { return answer; });
};

TEST_F(BadNews, ThatCannotBeTrueLeavesTheBookAsItWas) {
  RunBook book(1);
  book.follow(*servers);
  answer["ended"] = json::array();
  const json truth = answer;
  const json changes[] = {{{"ended", {attempt(1, "committed"), attempt(3, "fenced")}}},
                          {{"open", {attempt(1'000'000, "live")}}},
                          {{"ended", {attempt(0, "committed")}}},
                          {{"ended", {attempt(1, "committed")}}, {"open", {attempt(1, "live")}}},
                          {{"ended", {attempt(1, "live")}}},
                          {{"settings", {{"run_count", 2}}}}};
  for (const json& change : changes) {
    answer = truth;
    answer.merge_patch(change);
    EXPECT_THROW(book.follow(*servers), api::ApiError) << change;
    EXPECT_EQ(book.committed_runs(), 1);
    EXPECT_EQ(book.waiting().size(), 2);
  }
  EXPECT_THROW(book.reread(*servers), api::ApiError);
  EXPECT_EQ(book.committed_runs(), 1);
}

TEST_F(BadNews, OnlyWhatWasClaimedCanBeGrantedAndOnlyOnce) {
  const auto claim_run_1 = [&](const json& granted) {
    answer = {{"granted", granted}};
    return servers->claim({{1, 1, "me"}}).size();
  };
  EXPECT_EQ(claim_run_1(json::array({attempt(1, "claimed")})), 1);
  EXPECT_THROW(claim_run_1(json::array({attempt(1'000'000, "claimed")})), api::ApiError);
  EXPECT_THROW(claim_run_1({attempt(1, "claimed"), attempt(1, "claimed")}), api::ApiError);
}

}  // namespace
}  // namespace quorra::launcher
