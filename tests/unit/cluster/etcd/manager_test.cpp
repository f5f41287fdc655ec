#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "platform/etcd/client.h"
#include "platform/os/process.h"
#include "unit/cluster/etcd/managers.h"

namespace quorra::cluster {
namespace {

namespace fs = std::filesystem;

using SoleManager = Managers;

class ThreeManagers : public Managers {
 protected:
  void SetUp() override {
    for (const char* name : {"a", "b", "c"}) start(name);
    ASSERT_TRUE(serve({"a", "b", "c"}));
    put("first", "1");
  }

  void signal_member(const std::string& name, int signal) {
    ASSERT_GT(manager(name).member_pid(), 0);
    kill(manager(name).member_pid(), signal);
  }
  Values seen_by(const std::string& name) {
    return everything(client_of(manager(name).client_url()).get());
  }

  const Values first{{"first", "1"}};
};

TEST_F(SoleManager, RestartsOnItsDataUnlessThatIsDamaged) {
  start("a");
  put("k", "v");
  ASSERT_GT(manager("a").member_pid(), 0);
  kill(manager("a").member_pid(), SIGKILL);
  EXPECT_EQ(everything(), (Values{{"k", "v"}}));
  start("a");
  EXPECT_EQ(everything(), (Values{{"k", "v"}}));

  nodes.clear();
  for (const auto& file : fs::recursive_directory_iterator(scratch.path / "a" / "data")) {
    if (file.is_regular_file()) std::ofstream(file.path()) << std::string(50'000, 'x');
  }
  start("a");
  EXPECT_EQ(everything(), Values{});
}

// etcd cuts its log at a zeroed sector. It then has a leader, and yet answers no write.
TEST_F(SoleManager, BeginsAfreshIfItsLogHasFallenBehindItsDatabase) {
  const fs::path log = scratch.path / "a" / "data" / "member" / "wal";
  start("a");
  for (int i = 0; i < 400; ++i) put("k", std::string(100, 'v'));
  EtcdClient client(loop, {credentials, [this] { return urls(); }});
  bool database_written = false;
  client.call(
      {.method = "maintenance/hash"}, [](const Json&) { return true; },
      [&](auto reply) { database_written = reply.has_value(); });
  ASSERT_TRUE(run_until(loop, [&] { return database_written; }));
  nodes.clear();
  for (const auto& file : fs::directory_iterator(log)) {
    if (file.path().extension() == ".wal")
      std::fstream(file.path()).seekp(4096) << std::string(4096, '\0');
  }

  start("a");
  put("new", "1");
  EXPECT_EQ(everything(), (Values{{"new", "1"}}));
}

TEST_F(SoleManager, KeepsItsDataFromAMemberOnAMachineThatWasOnlyFrozen) {
  start("a");
  put("k", "v");
  nodes.clear();
  const fs::path its_way_in = scratch.path / "a" / "data-of-0000000000000001-2-3";
  fs::create_symlink("data", its_way_in);
  std::vector<std::fstream> its_files;
  for (const auto& file : fs::recursive_directory_iterator(its_way_in)) {
    if (file.is_regular_file()) its_files.emplace_back(file.path());
  }

  start("a");
  EXPECT_EQ(everything(), (Values{{"k", "v"}}));
  EXPECT_FALSE(fs::exists(its_way_in));
  for (std::fstream& file : its_files) file << std::string(50'000, 'x') << std::flush;
  start("a");
  EXPECT_EQ(everything(), (Values{{"k", "v"}}));
}

TEST_F(SoleManager, GrowsToThreeAndOutlivesItself) {
  start("a");
  put("k", "v");
  start("a");
  ASSERT_TRUE(serve({"a"}));
  start("b");
  start("c");
  ASSERT_TRUE(serve({"a", "b", "c"}));
  nodes.erase("a");
  EXPECT_EQ(everything(), (Values{{"k", "v"}}));
}

// Its timers are slack, so left to itself it would take several times as long to serve.
TEST_F(SoleManager, KeepsWakingAMemberThatDoesNotServeYet) {
  const fs::path program = scratch.path / "stand-in", woken = scratch.path / "woken";
  std::ofstream(program) << "#!/usr/bin/python3\n"
                            "import signal, socket\n"
                            "peers = socket.create_server('peer:0', family=socket.AF_UNIX)\n"
                            "for _ in range(5): peers.accept()\n"
                         << "open(" << woken << ", 'w')\nsignal.pause()\n";
  fs::permissions(program, fs::perms::owner_all);
  OsNetwork network(loop, credentials, "127.0.0.1:0");
  peers["a"] = network.address();
  const MemberManager manager(loop, network,
                              {.name = "a",
                               .directory = scratch.path / "a",
                               .credentials = credentials,
                               .peers = [this] { return peers; },
                               .program = program});
  EXPECT_TRUE(run_until(loop, [&] { return fs::exists(woken); }));
}

TEST_F(SoleManager, AMemberDiesWithItsManager) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t manager = fork();
  if (manager == 0) {
    const ChildProcess member({.command = {"/bin/sh", "-c", "kill -KILL $PPID; exec sleep 30"}});
    pause();
  }
  int status = 0;
  waitpid(manager, nullptr, 0);
  ASSERT_GT(wait(&status), 0);
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

TEST_F(ThreeManagers, EveryMemberCanBeRestartedOrReplacedWithoutLoss) {
  start("a");
  ASSERT_TRUE(serve({"a", "b", "c"}));
  for (const auto& [old, fresh] : {std::pair{"a", "d"}, {"b", "e"}, {"c", "f"}}) {
    nodes.erase(old);
    peers.erase(old);
    start(fresh);
    ASSERT_TRUE(serve({fresh}));
    EXPECT_EQ(seen_by(fresh), first);
  }
}

TEST_F(ThreeManagers, TwoCanBeginAndTheThirdJoinsLater) {
  nodes.clear();
  start("b");
  start("c");
  EXPECT_EQ(everything(), Values{});
  put("k", "v");
  start("a");
  EXPECT_EQ(seen_by("a"), (Values{{"k", "v"}}));
}

TEST_F(ThreeManagers, WhenAMajorityRestartsTheSurvivorJoinsTheirNewGeneration) {
  start("a");
  start("b");
  ASSERT_TRUE(serve({"a", "b"}));
  put("k", "v");
  EXPECT_EQ(seen_by("c"), (Values{{"k", "v"}}));
}

// Left to itself, etcd would let a and b form a quorum that holds "first" but not "second".
TEST_F(ThreeManagers, AMemberOnAnOldDiskNeverOutvotesOneThatIsCutOff) {
  signal_member("a", SIGSTOP);
  fs::copy(scratch.path / "a", scratch.path / "old", fs::copy_options::recursive);
  signal_member("a", SIGCONT);
  signal_member("b", SIGSTOP);
  insist({.puts = {{"second", "2"}}}, client_of(manager("c").client_url()).get());
  signal_member("c", SIGSTOP);
  peers["c"] = "";  // The others cannot hear its member manager, but it can hear them.
  nodes.erase("a");
  fs::remove_all(scratch.path / "a");
  fs::rename(scratch.path / "old", scratch.path / "a");
  start("a");
  signal_member("b", SIGCONT);

  // The stale past is never shown. The new generation is empty, which the takeover notices.
  EXPECT_EQ(seen_by("b"), Values{});
  EXPECT_EQ(seen_by("a"), Values{});
  put("third", "3");
  if (manager("c").member_pid()) signal_member("c", SIGCONT);
  peers["c"] = nodes["c"].network->address();
  EXPECT_EQ(seen_by("c"), (Values{{"third", "3"}}));
}

TEST_F(ThreeManagers, AMemberWithoutAQuorumConfirmsNothing) {
  signal_member("a", SIGSTOP);
  signal_member("b", SIGSTOP);
  EXPECT_FALSE(await(*client_of(manager("c").client_url()), &MetaStore::transact,
                     {.expect = {{"first", "1"}}}));
  signal_member("b", SIGCONT);
  EXPECT_EQ(everything(), first);
}

}  // namespace
}  // namespace quorra::cluster
