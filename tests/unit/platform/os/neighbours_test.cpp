#include "platform/os/neighbours.h"

#include <fmt/core.h>
#include <sys/socket.h>

#include <random>

#include "platform/os/local_socket.h"
#include "platform/os/os_network.h"
#include "unit/platform/os/harness.h"
#include "unit/platform/os/link_end.h"

namespace quorra::inline platform {
namespace {

// Sockets that are made meanwhile seem to their peers to be another user's.
class AsAnotherUser {
 public:
  static bool is_possible() { return ::geteuid() == 0 && AsAnotherUser().has_changed_; }
  ~AsAnotherUser() { EXPECT_EQ(::seteuid(0), 0); }

 private:
  const bool has_changed_ = ::seteuid(12345) == 0;
};

class KeysOfNeighbours : public testing::Test {
 protected:
  struct Process {
    Process(OsLoop& loop, const Credentials& credentials, Duration patience = 1h)
        : neighbours(loop, LinkKey(credentials), keys, patience) {}

    void make_a_key_and_answer() {
      keys->make_one_if_empty();
      neighbours.answer_if_nobody_does();
    }

    std::shared_ptr<ResumptionKeys> keys = std::make_shared<ResumptionKeys>();
    Neighbours neighbours;
  };

  // The name of the key that it has afterwards.
  std::optional<ResumptionKeys::Name> ask(Process& process) {
    auto waiting = std::make_shared<int>();
    const std::weak_ptr<int> watch = waiting;
    process.neighbours.ask(std::move(waiting));
    EXPECT_TRUE(run_until(loop, [&] { return watch.expired(); }));
    const std::optional<ResumptionKeys::Key> key = process.keys->preferred();
    return key ? std::optional(key->name) : std::nullopt;
  }

  // Sockets' names are the whole machine's, where other copies of these tests may be running.
  const Credentials credentials{fmt::format("{}-{}", ::getpid(), std::random_device()()), "secret"};
  const std::string name =
      fmt::format("quorra-keys-{}-{:016x}", ::geteuid(), LinkKey(credentials).study);
  OsLoop loop;
};

TEST_F(KeysOfNeighbours, ANewSolverGetsTheKeyOfOneThatIsRunning) {
  Process without_keys(loop, credentials), running(loop, credentials), newcomer(loop, credentials);
  without_keys.neighbours.answer_if_nobody_does();
  running.make_a_key_and_answer();
  const ResumptionKeys::Key key = running.keys->preferred().value();
  EXPECT_EQ(ask(newcomer), key.name);
  EXPECT_EQ(newcomer.keys->find(key.name).value().secret, key.secret);
}

TEST_F(KeysOfNeighbours, AKeyEndsWithItsHolderAndAnotherProcessThenAnswers) {
  std::optional<Process> first(std::in_place, loop, credentials);
  Process second(loop, credentials), early(loop, credentials), late(loop, credentials);
  first->make_a_key_and_answer();
  second.make_a_key_and_answer();
  first.reset();
  EXPECT_FALSE(ask(early));
  second.neighbours.answer_if_nobody_does();
  EXPECT_EQ(ask(late), second.keys->preferred().value().name);
}

TEST_F(KeysOfNeighbours, NoneGoesToAnotherStudyOrSecret) {
  Process running(loop, credentials), other_secret(loop, {credentials.study_id, "another"}),
      other_study(loop, {credentials.study_id + "-b", credentials.secret});
  running.make_a_key_and_answer();
  EXPECT_FALSE(ask(other_secret));
  EXPECT_FALSE(ask(other_study));
}

TEST_F(KeysOfNeighbours, AnotherUsersCallIsClosedWithoutAWord) {
  if (!AsAnotherUser::is_possible()) GTEST_SKIP() << "needs root";
  Process running(loop, credentials);
  running.make_a_key_and_answer();
  Descriptor call(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  auto* const any = reinterpret_cast<sockaddr*>(&address);
  ASSERT_EQ(::getsockname(*loop.sockets().begin(), any, &size), 0);
  {
    const AsAnotherUser meanwhile;
    ASSERT_EQ(::connect(call.get(), any, size), 0);
  }
  Socket caller(loop, std::move(call));
  caller.write_at_once(
      Handshake(LinkKey(credentials), Handshake::Side::kDialer, name).take_output());
  ASSERT_TRUE(run_until(loop, [&] { return caller.peer_has_closed() || caller.unread_bytes(); }));
  EXPECT_EQ(caller.unread_bytes(), 0);
}

TEST_F(KeysOfNeighbours, ASolverDoesNotWaitForAnotherUsersSocket) {
  if (!AsAnotherUser::is_possible()) GTEST_SKIP() << "needs root";
  const Descriptor taken = bind_local_socket(name);
  {
    const AsAnotherUser meanwhile;
    ASSERT_EQ(::listen(taken.get(), 1), 0);
  }
  Process newcomer(loop, credentials);
  EXPECT_FALSE(ask(newcomer));
}

TEST_F(KeysOfNeighbours, APausedNeighbourKeepsNoLinkFromOpening) {
  OsLoop paused_loop;
  Process paused(paused_loop, credentials);
  paused.make_a_key_and_answer();
  OsNetwork leader(loop, credentials, "127.0.0.1:0"), solver(loop, credentials);
  size_t accepted = 0;
  leader.listen([&](auto) { ++accepted; });
  solver.share_keys_with_neighbours();
  const End first(solver.connect(leader.address())), second(solver.connect(leader.address()));
  EXPECT_TRUE(run_until(loop, [&] { return accepted == 2; }));
}

TEST_F(KeysOfNeighbours, ALeaderAndItsSolversHandOnTheKeyOfTheirLinks) {
  OsNetwork leader(loop, credentials, "127.0.0.1:0"), rank(loop, credentials, "127.0.0.1:0");
  std::list<End> ends;
  const auto accept = [&](auto link) { ends.emplace_back(std::move(link)).link->send({}, {}); };
  const auto call = [&](OsNetwork& from, OsNetwork& to) {
    const End& end = ends.emplace_back(from.connect(to.address()));
    ASSERT_TRUE(run_until(loop, [&] { return !end.frames.empty(); }));
  };
  leader.listen(accept);
  rank.listen(accept);
  call(rank, leader);

  std::optional<OsNetwork> solver(std::in_place, loop, credentials);
  solver->share_keys_with_neighbours();
  call(*solver, leader);
  call(*solver, rank);
  Process after_the_solver(loop, credentials), after_the_leader(loop, credentials);
  const auto key = ask(after_the_solver);
  ASSERT_TRUE(key);

  solver.reset();
  leader.share_keys_with_neighbours();
  call(rank, leader);
  EXPECT_EQ(ask(after_the_leader), key);
}

}  // namespace
}  // namespace quorra::inline platform
