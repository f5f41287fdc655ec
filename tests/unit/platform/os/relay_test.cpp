#include "platform/os/relay.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <list>

#include "platform/os/os_network.h"
#include "platform/os/relay_dialer.h"
#include "platform/os/scout.h"
#include "unit/platform/os/harness.h"
#include "unit/platform/os/link_end.h"

namespace quorra::inline platform {
namespace {

using testing::HasSubstr;

// A port whose machine takes calls, and whose process does not.
struct MutePort {
  explicit MutePort(const std::string& host = "127.0.0.1")
      : bound{host}, socket(bind_socket(bound)) {
    ::listen(socket.get(), SOMAXCONN);
  }
  Address address() const { return bound.text(); }
  Descriptor take_call() const { return Descriptor(accept(socket.get(), nullptr, nullptr)); }

  HostPort bound;
  Descriptor socket;
};

class Relayed : public testing::Test {
 protected:
  Relayed() {
    for (OsNetwork* const server : {&leader, &rank})
      server->listen([this](auto link) { accepted.emplace_back(std::move(link)); });
    solver.call_through([this] { return addresses; });
  }

  Relay& add_relay(const std::string& host = "127.0.0.1", size_t most_links = 100) {
    HostPort address{host};
    Relay& relay = relays.emplace_back(loop, credentials, BoundPort{bind_socket(address)},
                                       Relay::Options{most_links, host});
    relay.serve({{leader.address()}, {rank.address()}});
    addresses.push_back(address.text());
    return relay;
  }

  // Returns when the server has had a frame, or the link has closed.
  End& call(const Address& server) {
    const size_t before = accepted.size();
    End& end = dialed.emplace_back(solver.connect(server));
    end.link->send(Bytes(3), {});
    EXPECT_TRUE(run_until(loop, [&] {
      return !end.closed.empty() || (accepted.size() > before && !accepted.back().frames.empty());
    }));
    return end;
  }

  const Credentials credentials{"study", "secret"};
  OsLoop loop;
  OsNetwork leader{loop, credentials, "127.0.0.1:0"}, rank{loop, credentials, "127.0.0.1:0"};
  OsNetwork solver{loop, credentials};
  std::list<Relay> relays;
  std::vector<Address> addresses;
  std::list<End> accepted, dialed;
};

TEST_F(Relayed, LinksCarryMoreThanAnyBufferHoldsBothWays) {
  const Relay& relay = add_relay();
  End& end = call(rank.address());
  ASSERT_EQ(end.closed, "");
  EXPECT_EQ(relay.links(), 1);
  const Buffer payload = Buffer::allocate(30 << 20);
  fill_random({payload.data(), payload.size()});
  for (const End* const from : {&end, &accepted.back()}) from->link->send({}, {payload});
  ASSERT_TRUE(run_until(
      loop, [&] { return end.frames.size() == 1 && accepted.back().frames.size() == 2; }));
  for (const End* const to : {&end, &accepted.back()})
    EXPECT_EQ(checksum(to->frames.back().payload.view()), checksum(payload.view()));
}

TEST_F(Relayed, EitherEndSeesTheOtherCloseAndTheRelayKeepsNothing) {
  const Relay& relay = add_relay();
  call(rank.address()).link.reset();
  EXPECT_TRUE(run_until(loop, [&] { return !accepted.back().closed.empty(); }));
  const End& end = call(rank.address());
  accepted.back().link.reset();
  EXPECT_TRUE(run_until(loop, [&] { return !end.closed.empty(); }));
  EXPECT_EQ(relay.links(), 0);
}

TEST_F(Relayed, OnlyTheStudysOwnServersAreCalled) {
  add_relay();
  const MutePort other;
  EXPECT_THAT(call(other.address()).closed, HasSubstr("no server of this study"));
  EXPECT_FALSE(other.take_call());
}

TEST_F(Relayed, NoServerIsCalledForOneWhoLacksTheSecret) {
  const MutePort server;
  add_relay().serve({.ranks = {server.address()}});
  OsNetwork stranger(loop, {"study", "another"});
  stranger.call_through([this] { return addresses; });
  const End end(stranger.connect(server.address()));
  ASSERT_TRUE(run_until(loop, [&] { return !end.closed.empty(); }));
  EXPECT_THAT(end.closed, HasSubstr("different secret"));
  EXPECT_FALSE(server.take_call());
}

TEST_F(Relayed, TheCallerIsToldWhyAServerCannotBeReached) {
  HostPort dead{"127.0.0.1"};
  const Descriptor reserved = bind_socket(dead);
  add_relay().serve({.ranks = {dead.text()}});
  EXPECT_THAT(call(dead.text()).closed, HasSubstr(addresses[0] + ": Connection refused"));
}

TEST_F(Relayed, RunsThatCallTheLeaderLeaveRoomToReachTheRanks) {
  const Relay& relay = add_relay("127.0.0.1", 4);
  for (const OsNetwork* const server : {&leader, &rank}) {
    EXPECT_EQ(call(server->address()).closed, "");
    EXPECT_EQ(call(server->address()).closed, "");
    EXPECT_THAT(call(server->address()).closed, HasSubstr("no room"));
  }
  dialed.front().link.reset();
  ASSERT_TRUE(run_until(loop, [&] { return relay.links() == 3; }));
  EXPECT_EQ(call(leader.address()).closed, "");
}

TEST_F(Relayed, TheServersOwnHostIsPreferredUntilItsRelayDies) {
  const Relay& further = add_relay("127.0.0.2");
  add_relay();
  const End& end = call(rank.address());
  EXPECT_EQ(further.links(), 0);
  relays.pop_back();
  EXPECT_TRUE(run_until(loop, [&] { return !end.closed.empty(); }));
  EXPECT_EQ(call(rank.address()).closed, "");
  EXPECT_EQ(further.links(), 1);
}

TEST_F(Relayed, ARelayThatIsSilentIsPassedOverAtTheNextCall) {
  const MutePort paused;
  addresses = {paused.address()};
  add_relay("127.0.0.2");
  const End waiting(solver.connect(rank.address()));
  run_for(loop, 1100ms);
  EXPECT_EQ(waiting.link->wait(), Link::Wait::kNone);  // so its owner calls again
  EXPECT_EQ(call(rank.address()).closed, "");
}

TEST_F(Relayed, ARelayThatDoesNotReachAServerIsPassedOverForThatServerAlone) {
  const Relay& further = add_relay("127.0.0.2");
  add_relay().serve({.coordinators = {leader.address()}});
  EXPECT_NE(call(rank.address()).closed, "");
  EXPECT_EQ(call(rank.address()).closed, "");
  EXPECT_EQ(call(rank.address()).closed, "");
  EXPECT_EQ(call(leader.address()).closed, "");
  EXPECT_EQ(further.links(), 2);
}

TEST_F(Relayed, AScoutIsServedOnlyWhenTheServerHasTakenItsCall) {
  const MutePort busy;
  const Relay& relay = add_relay();
  relays.back().serve({.ranks = {busy.address()}});
  const auto dialer =
      std::make_shared<RelayDialer>(loop, LinkKey(credentials), [this] { return addresses; });
  const Scout scout(loop, std::bind_front(&RelayDialer::dial, dialer), busy.address());
  ASSERT_TRUE(run_until(loop, [&] { return relay.links() == 1; }));
  run_for(loop, 200ms);
  EXPECT_FALSE(scout.served_at());
  ASSERT_TRUE(run_until(loop, [&] { return bool(busy.take_call()); }));
  EXPECT_TRUE(run_until(loop, [&] { return scout.served_at().has_value(); }));
  EXPECT_EQ(relay.links(), 0);
}

}  // namespace
}  // namespace quorra::inline platform
