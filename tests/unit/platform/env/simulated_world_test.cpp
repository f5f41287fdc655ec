// The simulation proves nothing unless its faults really happen.
#include <gmock/gmock.h>

#include "simulated/disk.h"
#include "simulated/etcd.h"

namespace quorra::simulated {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct TwoNodes : testing::Test {
  TwoNodes() {
    b.listen([this](std::unique_ptr<Link> link) {
      accepted = std::move(link);
      accepted->start({[this](ByteView head, Buffer) { heard.emplace_back(text_of(head)); },
                       [this](const std::string&) { heard.push_back("closed"); }});
    });
    link->start({[](ByteView, Buffer) {}, [this](const std::string&) { closed = true; }});
  }
  void say(std::string_view text) {
    link->send({bytes_of(text).begin(), bytes_of(text).end()}, {});
    world.run_for(1s);
  }

  World world{1};
  Fabric fabric{world};
  Node a{fabric, "a"};
  Node b{fabric, "b"};
  std::unique_ptr<Link> link = a.connect("b");
  std::unique_ptr<Link> accepted;
  std::vector<std::string> heard;
  bool closed = false;
};

TEST_F(TwoNodes, CutsAndPausesDelayFramesAndKeepTheirOrder) {
  say("1");
  fabric.cut("a", "b");
  say("2");
  b.pause();
  fabric.heal();
  say("3");
  EXPECT_THAT(heard, ElementsAre("1"));
  b.resume();
  say("4");
  a.kill();
  world.run_for(1s);
  EXPECT_THAT(heard, ElementsAre("1", "2", "3", "4", "closed"));
}

TEST_F(TwoNodes, PeerWithoutPowerIsSilentUntilItReturns) {
  say("1");
  b.cut_power();
  say("2");
  EXPECT_FALSE(closed);
  b.start([] { return nullptr; });
  world.run_for(1s);
  EXPECT_TRUE(closed);
  EXPECT_THAT(heard, ElementsAre("1"));
}

TEST_F(TwoNodes, EtcdLosesKeysWithTheirLeaseAndWhenItForgets) {
  Etcd etcd(world);
  const auto store = etcd.client(a);
  const auto transact = [&](std::vector<MetaStore::Put> puts) {
    std::vector<std::string> keys;
    store->transact({.puts = puts, .read_prefixes = {""}}, [&](auto result) {
      for (const auto& [key, value] : result.value().values) keys.push_back(key);
    });
    world.run_for(1s);
    return keys;
  };
  MetaStore::Lease lease = 0;
  store->grant_lease(3s, [&](auto granted) { lease = *granted; });
  transact({{"kept", "1"}});
  transact({{"forgotten", "1"}});
  etcd.forget(1);
  EXPECT_THAT(transact({{"leased", "1", lease}}), ElementsAre("kept", "leased"));
  world.run_for(1s);
  EXPECT_THAT(transact({}), ElementsAre("kept"));
}

void append(File& file, std::string_view text) {
  file.append(file.size(), std::array{bytes_of(text)});
}

TEST(SimulatedDisk, PowerCutKeepsWhatWasSyncedAndSometimesMore) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    SimulatedDisk disk(world);
    const auto file = disk.create("log");
    append(*file, "a");
    file->sync();
    disk.sync_names();
    append(*file, "bc");
    disk.cut_power();
    outcomes.emplace(text_of(disk.image().at("log")));
  }
  EXPECT_THAT(outcomes, testing::IsSupersetOf({"a", "ab", "abc"}));
  EXPECT_THAT(outcomes, testing::Each(testing::StartsWith("a")));
}

TEST(SimulatedDisk, FailedSyncLeavesBytesOnlyInTheCache) {
  World world(1);
  SimulatedDisk disk(world);
  append(*disk.create("log"), "a");
  disk.failing_syncs = true;
  EXPECT_THROW(disk.open("log")->sync(), DiskError);
  disk.failing_syncs = false;
  disk.open("log")->sync();
  EXPECT_EQ(text_of(disk.image().at("log")), "a");
  disk.open("log")->drop_cache();
  EXPECT_NE(text_of(disk.image().at("log")), "a");
}

TEST(SimulatedDisk, NothingAfterACrashTakesEffect) {
  World world(1);
  SimulatedDisk disk(world);
  disk.crash_after(1, [] {});
  append(*disk.create("log"), "abcd");
  disk.sync_names();
  disk.reopen();
  EXPECT_EQ(text_of(disk.image().at("log")), "ab");
  EXPECT_THAT(disk.durable_image(), IsEmpty());
}

}  // namespace
}  // namespace quorra::simulated
