#include <gmock/gmock.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "platform/base/errors.h"
#include "platform/os/credentials.h"
#include "platform/os/files.h"
#include "platform/os/os_disk.h"
#include "unit/platform/os/harness.h"

namespace quorra::inline platform {
namespace {

using testing::ElementsAre;

void append(File& file, std::string_view text) {
  file.append(file.size(), std::vector{bytes_of(text)});
}

std::string contents(const File& file) {
  Bytes bytes(file.size());
  file.read(0, bytes);
  return std::string(text_of(bytes));
}

class RealDisk : public testing::Test {
 protected:
  ScratchDirectory scratch;
  std::unique_ptr<Disk> disk = open_disk(scratch.path / "a" / "b");
};

TEST_F(RealDisk, AnyNumberOfFilesShareAFewDescriptors) {
  const auto descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  disk = open_disk(scratch.path / "few", 4);
  const auto before = descriptors();
  std::vector<std::shared_ptr<File>> files;
  for (int i = 0; i < 50; ++i) {
    append(*files.emplace_back(disk->create(std::to_string(i))), std::to_string(i));
    files.back()->sync();
  }
  EXPECT_EQ(descriptors(), before + 4);

  disk->remove("0");
  disk->rename("1", "2");
  disk->create("3");
  std::filesystem::remove(scratch.path / "few" / "49");
  for (int i = 0; i < 49; ++i) EXPECT_EQ(contents(*files[i]), std::to_string(i));
  Bytes one(1);
  EXPECT_THROW(files[49]->read(0, one), CorruptData);
  EXPECT_THROW(append(*files[49], "lost"), DiskError);
  files.clear();
  EXPECT_EQ(descriptors(), before);
}

TEST_F(RealDisk, KeepsAppendsOfAnyShape) {
  Bytes source(24 << 20);
  fill_random(source);
  std::mt19937 random(1);
  auto file = disk->create("log");
  for (ByteView rest = source; !rest.empty();) {
    const bool tiny = random() % 4 == 0;
    std::vector<ByteView> pieces(tiny ? 3000 : random() % 4);
    for (ByteView& piece : pieces) {
      piece = rest.first(std::min<size_t>(rest.size(), random() % (tiny ? 9 : 1 << random() % 23)));
      rest = rest.subspan(piece.size());
    }
    file->append(file->size(), pieces);
    ASSERT_EQ(file->size(), source.size() - rest.size());
    if (random() % 8 == 0) file = disk->open("log");
  }
  EXPECT_TRUE(contents(*file) == text_of(source));
  file->sync();
  file->drop_cache();
  EXPECT_TRUE(contents(*disk->open("log")) == text_of(source));
}

TEST_F(RealDisk, ReadsThatWaitTogetherGiveTheirOwnBytesOrLeaveThemToAPlainRead) {
  Bytes source(1'000'001);
  fill_random(source);
  std::vector<std::shared_ptr<File>> files;
  for (size_t i = 0; i < 3; ++i) {
    files.emplace_back(disk->create(std::to_string(i)))
        ->append(0, std::vector{ByteView(source).subspan(i)});
    files.back()->sync();
  }
  std::mt19937 random(1);
  std::vector<std::pair<ByteView, std::function<Buffer()>>> reads;
  for (size_t i = 0; i < 200; ++i) {
    const ByteView whole = ByteView(source).subspan(i % 3);
    const size_t bytes = 1 + random() % (i < 100 ? 40'000 : 400'000);
    const size_t offset = i % 10 == 0 ? whole.size() - bytes : random() % (whole.size() - bytes);
    auto later = files[i % 3]->read_later(offset, bytes);
    if (later && i % 7 != 0) reads.emplace_back(whole.subspan(offset, bytes), std::move(later));
  }
  const auto past_the_end = files[0]->read_later(source.size() - 20'000, 20'001);
  files.clear();
  disk->remove("1");
  std::ranges::shuffle(reads, random);
  size_t given = 0;
  for (const auto& [expected, later] : reads) {
    const Buffer got = later();
    given += !got.empty();
    EXPECT_TRUE(got.empty() || text_of(got.view()) == text_of(expected));
  }
  if (given == 0) GTEST_SKIP() << "this system cannot queue direct reads";
  EXPECT_EQ(given, reads.size());
  EXPECT_TRUE(past_the_end().empty());
}

TEST_F(RealDisk, KeepsAppendsThatAreMostlyAlignedBlocks) {
  const Buffer source = Buffer::allocate(4 << 20);
  fill_random(source.writable());
  std::mt19937 random(1);
  for (int trial = 0; trial < 30; ++trial) {
    const auto file = disk->create("log");
    std::string expected;
    for (int turn = 0; turn < 3; ++turn) {
      std::vector<ByteView> pieces(trial == 0 ? 1500 : 1 + random() % 4);
      for (ByteView& piece : pieces) {
        const auto ragged = [&] { return trial > 0 && random() % 8 == 0 ? random() % 999 : 0; };
        const size_t offset = random() % 500 * kDiskBlock + ragged();
        piece = source.view().subspan(offset, random() % (trial ? 80 : 4) * kDiskBlock + ragged());
        expected += text_of(piece);
      }
      file->append(file->size(), pieces);
    }
    ASSERT_TRUE(contents(*file) == expected) << trial;
  }
}

TEST_F(RealDisk, ReadersSeeEveryFinishedAppendWhileOthersGoOn) {
  Bytes source(16 << 20);
  fill_random(source);
  const auto file = disk->create("log");
  std::atomic<size_t> finished = 0;
  const std::jthread writer([&] {
    for (std::mt19937 random(1); finished < source.size();) {
      const size_t size = std::min<size_t>(random() % 300'000, source.size() - finished);
      file->append(file->size(), std::array{ByteView(source).subspan(finished, size)});
      finished += size;
    }
  });
  std::mt19937 random(2);
  for (size_t end = 0; end < source.size();) {
    end = finished;
    Bytes tail(std::min<size_t>(end, random() % 100'000));
    file->read(end - tail.size(), tail);
    ASSERT_TRUE(text_of(ByteView(source).first(end)).ends_with(text_of(tail)));
  }
}

TEST_F(RealDisk, AnOpenFileOutlivesItsReplacementAndRemoval) {
  const auto old = disk->create("x");
  append(*old, "old");
  append(*disk->create("x"), "new");
  disk->rename("x", "y");
  disk->sync_names();
  EXPECT_THAT(disk->list(), ElementsAre("y"));
  const auto renamed = disk->open("y");
  disk->remove("y");
  disk->remove("y");
  EXPECT_EQ(contents(*old) + contents(*renamed), "oldnew");
}

TEST_F(RealDisk, RemovingALargeFileHarmsNeitherItsReadersNorItsOtherNames) {
  const std::string large(9 << 20, 'x');
  const auto read = disk->create("read");
  append(*read, large);
  append(*disk->create("linked"), large);
  append(*disk->create("unused"), large);
  std::filesystem::create_hard_link(scratch.path / "a" / "b" / "linked", scratch.path / "backup");
  for (const std::string& name : disk->list()) disk->remove(name);
  EXPECT_TRUE(disk->list().empty());
  EXPECT_TRUE(contents(*read) == large);
  EXPECT_EQ(std::filesystem::file_size(scratch.path / "backup"), large.size());
}

TEST_F(RealDisk, VersionsTellOfOthersWritesEvenAfterOnesOwn) {
  const auto file = disk->create("x");
  append(*file, "ours");
  file->sync();
  EXPECT_EQ(file->version(), disk->open("x")->version());
  append(*disk->open("x"), "theirs");
  EXPECT_NE(file->version(), disk->open("x")->version());
  append(*file, "ours");
  file->sync();
  EXPECT_NE(file->version(), disk->open("x")->version());
}

TEST_F(RealDisk, MissingBytesAreCorruptData) {
  EXPECT_THROW(disk->open("absent"), CorruptData);
  const auto file = disk->create("x");
  append(*file, "abc");
  Bytes out(2);
  EXPECT_THROW(file->read(2, out), CorruptData);
  EXPECT_THROW(file->read(UINT64_MAX, out), CorruptData);
}

TEST_F(RealDisk, RunningOutOfRoomIsADiskError) {
  rlimit before;
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{100'000, before.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  EXPECT_THROW(append(*disk->create("x"), std::string(1 << 20, 'x')), DiskError);
  setrlimit(RLIMIT_FSIZE, &before);
}

// The directory's only file that list() does not show.
std::filesystem::path permit_in(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().filename().string().starts_with(".writer-")) return entry;
  }
  return {};
}

TEST_F(RealDisk, AProcessThatHasBeenReplacedChangesNothingAndIsToldOfNoSync) {
  const auto file = disk->create("x");
  append(*file, "abc");
  ASSERT_TRUE(std::filesystem::remove(permit_in(scratch.path / "a" / "b")));  // as a successor does

  EXPECT_THROW(file->sync(), DiskError);
  EXPECT_THROW(append(*file, "d"), DiskError);
  EXPECT_THROW(file->overwrite(0, bytes_of("d")), DiskError);
  EXPECT_THROW(disk->create("x"), DiskError);
  EXPECT_THROW(disk->create("y"), DiskError);
  EXPECT_THROW(disk->rename("x", "y"), DiskError);
  EXPECT_THROW(disk->remove("x"), DiskError);
  EXPECT_THROW(disk->sync_names(), DiskError);
  EXPECT_THAT(disk->list(), ElementsAre("x"));
  EXPECT_EQ(contents(*disk->open("x")), "abc");
}

TEST_F(RealDisk, FencesAnotherMachinesProcessBeforeAnythingCanBeRead) {
  const std::filesystem::path path = scratch.path / "c";
  const std::filesystem::path permit = path / ".writer-0000000000000001-2-3-in-4-5";
  replace_file(permit, "");
  EXPECT_TRUE(open_disk(path)->may_get_late_writes());
  EXPECT_FALSE(is_there(permit));
  EXPECT_FALSE(open_disk(path)->may_get_late_writes());
}

TEST_F(RealDisk, ARebootEndsOnlyAWriterThatHadThisDeviceBeforeIt) {
  const std::filesystem::path path = scratch.path / "a" / "b";
  const std::string own = permit_in(path).filename();
  disk.reset();
  const std::string stranger = ".writer-0000000000000001-2-3";
  replace_file(path / (stranger + own.substr(own.find("-in-"))), "");  // in another container
  EXPECT_TRUE(open_disk(path)->may_get_late_writes());

  const std::filesystem::path clients = path / (stranger + "-in-4-5");  // of this NFS server
  replace_file(clients, "");
  last_write_time(clients, last_write_time(clients) - std::chrono::years(20));
  EXPECT_TRUE(open_disk(path)->may_get_late_writes());
}

TEST_F(RealDisk, RefusesASecondUserOnThisMachineThoughTheLockIsFree) {
  const std::filesystem::path permit = permit_in(scratch.path / "a" / "b");
  disk.reset();
  replace_file(permit, "");
  replace_file(scratch.path / "copy" / permit.filename(), "");
  EXPECT_THROW(open_disk(scratch.path / "a" / "b"), UserError);
  EXPECT_NO_THROW(open_disk(scratch.path / "copy"));
}

TEST_F(RealDisk, AdmitsOneUserAtATime) {
  EXPECT_THAT([&] { open_disk(scratch.path / "a" / "b"); },
              testing::ThrowsMessage<UserError>(testing::HasSubstr("another process")));
  disk.reset();
  EXPECT_NO_THROW(open_disk(scratch.path / "a" / "b"));
}

TEST_F(RealDisk, ANewFileNeverReplacesAnother) {
  append(*disk->create_new("log"), "first");
  EXPECT_EQ(disk->create_new("log"), nullptr);
  EXPECT_EQ(contents(*disk->open("log")), "first");
}

}  // namespace
}  // namespace quorra::inline platform
