#include "api/client/api_client.h"

#include <gmock/gmock.h>

#include <atomic>

#include "platform/http/server.h"
#include "platform/os/address.h"
#include "platform/os/certificates.h"

namespace quorra::api {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

const Credentials kOurs = {"study", "our secret"};
const Credentials kTheirs = {"study", "their secret"};

// Says that it leads, or that `leader` does, and gives `answer` to everything else.
class FakeCoordinator {
 public:
  FakeCoordinator(const Credentials& credentials, std::optional<http::Response> answer,
                  const std::string& address = "127.0.0.1:0", const std::string& leader = "")
      : server_({.bind_address = address, .credentials = credentials}) {
    const nlohmann::json opinion = {{"leading", leader.empty()}, {"leader", leader}};
    server_.start({[this](http::Request&) { ++requests; },
                   [answer, opinion](http::Request request, http::Reply reply) {
                     if (request.path == "/v1/leader") return reply({.text = opinion.dump()});
                     if (answer) reply(*answer);
                   }});
  }
  std::string url() const { return server_.url(); }

  std::atomic<int> requests = 0;

 private:
  http::Server server_;
};

ApiAccess access_to(std::vector<std::string> urls) {
  return {[urls] { return urls; }, kOurs.secret,
          issue_certificate(kOurs, http::kTlsPurpose, {}).authority};
}

const http::Response kTruth = {.text = R"({"shards":3,"handoffs":0,"votes":true})"};
const http::Response kLie = {.text = R"({"shards":0,"handoffs":0,"votes":true})"};

TEST(ApiClient, SendsNothingToAnotherStudysCoordinator) {
  const FakeCoordinator stranger(kTheirs, kLie), ours(kOurs, kTruth);
  EXPECT_EQ(ApiClient(access_to({stranger.url(), ours.url()})).post("/v1/drain", {})["shards"], 3);
  EXPECT_EQ(stranger.requests, 0);
}

TEST(ApiClient, SendsNothingToWhoeverTakesThePortOfTheLeaderThatItKnew) {
  HostPort port{"127.0.0.1"};
  const Descriptor reserved = bind_socket(port);  // or another program could take it in between
  const std::string address = port.text();
  std::optional<FakeCoordinator> ours(std::in_place, kOurs, kTruth, address);
  ApiClient client(access_to({ours->url()}), 0ms);
  client.post("/v1/drain", {});
  ours.reset();
  const FakeCoordinator stranger(kTheirs, kLie, address);
  EXPECT_THROW(client.post("/v1/drain", {}), ApiError);
  EXPECT_EQ(stranger.requests, 0);
}

TEST(ApiClient, DoesNotSpeakToItsCoordinatorThroughAnotherAddress) {
  const FakeCoordinator ours(kOurs, kTruth);
  const std::string detour = "http://localhost" + ours.url().substr(ours.url().rfind(':'));
  EXPECT_THAT([&] { ApiClient(access_to({detour}), 0ms).post("/v1/drain", {}); },
              ThrowsMessage<ApiError>(HasSubstr("passes connections on")));
  EXPECT_EQ(ours.requests, 0);
}

TEST(ApiClient, RefusesAnAnswerThatIsOutOfRange) {
  const FakeCoordinator ours(kOurs,
                             http::Response{.text = R"({"shards":-1,"handoffs":0,"votes":true})"});
  EXPECT_THAT([&] { ApiClient(access_to({ours.url()}), 0ms).post("/v1/drain", {}); },
              ThrowsMessage<ApiError>(HasSubstr("'shards' is not a whole number within range")));
}

TEST(ApiClient, InAHurryGivesUpOnAFrozenLeaderWhateverItsTimeout) {
  const FakeCoordinator frozen(kOurs, std::nullopt);
  EXPECT_THROW(ApiClient(access_to({frozen.url()}), 24h, [] { return true; }).get("/v1/status"),
               ApiError);
}

TEST(ApiClient, LeavesAFrozenLeaderOnceAnotherSaysThatItLeads) {
  const FakeCoordinator frozen(kOurs, std::nullopt), successor(kOurs, kTruth);
  // Waiting out the frozen one would take longer than the call may.
  ApiClient client(access_to({frozen.url(), successor.url()}), 14s);
  EXPECT_EQ(client.post("/v1/drain", {})["shards"], 3);
  EXPECT_GT(frozen.requests, 1);
}

TEST(ApiClient, FollowsAStandbyToALeaderThatIsNotListed) {
  const FakeCoordinator leader(kOurs, kTruth), standby(kOurs, kLie, "127.0.0.1:0", leader.url());
  EXPECT_EQ(ApiClient(access_to({standby.url()}), 0ms).post("/v1/drain", {})["shards"], 3);
}

TEST(Standby, PassesRequestsOnOnlyToItsOwnStudysCoordinator) {
  const auto shards_through = [](const FakeCoordinator& leader) {
    const FakeCoordinator standby(
        kOurs, http::Response{.text = R"({"shards":7,"handoffs":0,"votes":true})",
                              .upstream = {leader.url(), "token", 1min}});
    return ApiClient(access_to({standby.url()})).post("/v1/drain", {})["shards"];
  };
  const FakeCoordinator stranger(kTheirs, kLie), ours(kOurs, kTruth);
  EXPECT_EQ(shards_through(ours), 3);
  EXPECT_EQ(shards_through(stranger), 7);
  EXPECT_EQ(stranger.requests, 0);
}

}  // namespace
}  // namespace quorra::api
