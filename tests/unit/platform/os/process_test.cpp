#include "platform/os/process.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "platform/os/descriptor.h"
#include "platform/os/files.h"
#include "platform/os/signals_blocked.h"
#include "unit/scratch.h"

namespace quorra {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class Process : public testing::Test {
 protected:
  std::string output_of(ProcessSpec spec) {
    const std::filesystem::path log = scratch.path / "log";
    const Descriptor output(::open(log.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    spec.output = output.get();
    ::waitpid(start_process(spec), nullptr, 0);
    return read_file(log).value_or("");
  }

  static int error_of(const ProcessSpec& spec) {
    try {
      ::waitpid(start_process(spec), nullptr, 0);
      return 0;
    } catch (const std::system_error& error) {
      return error.code().value();
    }
  }

  ScratchDirectory scratch;
};

TEST_F(Process, GetsOnlyTheEnvironmentAndDirectoryThatItIsGiven) {
  EXPECT_EQ(output_of({.command = {"env"}, .environment = {{"A", "b"}}}), "A=b\n");
  EXPECT_EQ(output_of({.command = {"pwd"}, .work_dir = "/usr"}), "/usr\n");
}

TEST_F(Process, InheritsNoDescriptorOfOurs) {
  const Descriptor inheritable(::open("/dev/null", O_RDONLY));
  const Descriptor high(::fcntl(inheritable.get(), F_DUPFD, 100));
  EXPECT_EQ(output_of({.command = {"ls", "/proc/self/fd"}}), "0\n1\n2\n3\n");  // 3 is ls's own
}

TEST_F(Process, KeepsItsOutputThoughOurStandardStreamsAreClosed) {
  const auto without_streams = [&] {
    for (const int stream : {0, 1, 2}) ::close(stream);
    ::_exit(output_of({.command = {"sh", "-c", "cat; echo a; echo b >&2"}}) != "a\nb\n" ||
            error_of({.command = {"/no/such/program"}}) != ENOENT);
  };
  EXPECT_EXIT(without_streams(), testing::ExitedWithCode(0), "");
}

TEST_F(Process, LeavesOurSessionOnlyIfAsked) {
  ChildProcess near({.command = {"sleep", "60"}});
  ChildProcess apart({.command = {"sleep", "60"}, .own_session = true});
  EXPECT_EQ(::getsid(near.pid()), ::getsid(0));
  EXPECT_EQ(::getsid(apart.pid()), apart.pid());
}

TEST_F(Process, HasNoSignalBlockedAndIgnoresOursUnlessAskedNotTo) {
  const std::vector<std::string> command{"sh", "-c", "kill -HUP $$; echo lived"};
  const auto before = std::signal(SIGHUP, SIG_IGN);
  const SignalsBlocked blocked;
  EXPECT_EQ(output_of({.command = command}), "lived\n");
  EXPECT_EQ(output_of({.command = command, .default_signals = true}), "");
  EXPECT_EQ(output_of({.command = {"grep", "SigBlk", "/proc/self/status"}}),
            "SigBlk:\t0000000000000000\n");
  std::signal(SIGHUP, before);
}

TEST_F(Process, CanBeKeptFromPreallocating) {
  EXPECT_THAT(output_of({.command = {"fallocate", "--length=4096", scratch.path / "file"},
                         .forbid_preallocation = true}),
              HasSubstr("not supported"));
}

TEST_F(Process, ThatCannotStartSaysWhyAndLeavesNoChild) {
  const std::filesystem::path text = scratch.path / "text";
  std::ofstream(text) << "echo this has no first line that names its interpreter\n";
  EXPECT_EQ(error_of({.command = {"no-such-program"}}), ENOENT);
  EXPECT_EQ(error_of({.command = {"true"}, .work_dir = text}), ENOTDIR);
  EXPECT_EQ(error_of({.command = {text}}), EACCES);
  std::filesystem::permissions(text, std::filesystem::perms::owner_all);
  EXPECT_EQ(error_of({.command = {text}}), ENOEXEC);
  EXPECT_FALSE(ChildProcess({.command = {text}}).running());
  EXPECT_EQ(::waitpid(-1, nullptr, WNOHANG), -1);
}

TEST_F(Process, AToolThatHangsIsKilledAtItsLimit) {
  const ToolResult result = run_tool({"sleep", "60"}, {}, 0s);
  EXPECT_FALSE(result.succeeded);
  EXPECT_EQ(result.output, "sleep did not answer in time");
}

}  // namespace
}  // namespace quorra
