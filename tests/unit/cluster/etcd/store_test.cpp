#include <fmt/core.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "cluster/etcd/gate.h"
#include "platform/etcd/client.h"
#include "platform/etcd/packed_value.h"
#include "platform/os/address.h"
#include "platform/os/certificates.h"
#include "platform/os/process.h"
#include "unit/cluster/etcd/managers.h"

namespace quorra::cluster {
namespace {

using namespace std::string_literals;

class EtcdStore : public Managers {
 protected:
  void SetUp() override {
    start("a");
    ASSERT_TRUE(serve({"a"}));
  }

  std::string file_of(const std::string& name, const std::string& text) {
    std::ofstream(scratch.path / name) << text;
    return scratch.path / name;
  }

  // As its member manager tells the others.
  Address peer_gate() {
    std::optional<ManagerStatus> status;
    const auto link = OsNetwork(loop, credentials).connect(peers["a"]);
    link->start({[&](ByteView head, Buffer) { status = decode<ManagerStatus>(head); }});
    EXPECT_TRUE(run_until(loop, [&] { return status.has_value(); }));
    return status.value().peer_gate;
  }

  bool answers(const std::string& url, const curl::Tls& tls) {
    curl::Client client(loop, tls);
    std::optional<bool> answered;
    const curl::Client::Call call(client, {.url = url + "/version", .body = ""},
                                  [&](auto response) {
                                    answered = response.status == 405;  // It wants a GET.
                                  });
    EXPECT_TRUE(run_until(loop, [&] { return answered.has_value(); }));
    return answered.value();
  }
};

TEST_F(EtcdStore, TransactionsActOnlyIfEveryExpectationHolds) {
  const std::string odd = "\0\xff\xff"s;
  EXPECT_TRUE(insist({.expect = {{"k"}}, .puts = {{"k", ""}, {odd, odd}, {"p/1", "1"}}}).succeeded);
  const auto refused = insist({.expect = {{"k"}}, .puts = {{"k", "x"}}, .read_prefixes = {odd}});
  EXPECT_FALSE(refused.succeeded);
  EXPECT_EQ(refused.values, (Values{{odd, odd}}));
  EXPECT_FALSE(insist({.expect = {{"absent", ""}}}).succeeded);
  EXPECT_FALSE(insist({.expect = {{"k", ""}, {"p/1", "2"}}}).succeeded);
  const auto accepted = insist({.expect = {{"k", ""}, {"p/1", "1"}},
                                .erase_prefixes = {"p/", odd},
                                .puts = {{"p0", "ab"}},
                                .read_prefixes = {""}});
  EXPECT_TRUE(accepted.succeeded);
  EXPECT_EQ(accepted.values, (Values{{"k", ""}, {"p0", "ab"}}));
}

TEST_F(EtcdStore, ReadsFarMoreThanOneTransactionCanWrite) {
  Values written;
  for (char key = 'a'; key < 'g'; ++key) put({key}, written[{key}] = std::string(1'000'000, key));
  EXPECT_TRUE(everything() == written);
}

TEST_F(EtcdStore, ValuesComeBackAsTheyWerePutWhateverTheyLookLike) {
  std::string noise(700'000, '\0');
  fill_random(std::as_writable_bytes(std::span(noise)));
  const std::string packed = packed_value(std::string(9000, '7'));
  const Values written = {{"noise", noise}, {"packed", packed}};
  insist({.puts = {{"noise", noise}}});
  insist({.expect = {{"noise", noise}}, .puts = {{"packed", packed}}});
  EXPECT_TRUE(everything() == written);
}

TEST(PackedValues, ATableShrinksByHalfAndADamagedOneIsLeftToItsChecksum) {
  std::string table;
  for (uint32_t row = 0; row < 10'000; ++row)
    table += fmt::format("0.{:06}\n", row * 2654435761U % 1'000'000);
  std::string stored = packed_value(table);
  EXPECT_LT(stored.size(), table.size() / 2);
  EXPECT_TRUE(unpacked_value(stored) == table);
  EXPECT_TRUE(unpacked_value(table) == table) << "as earlier releases stored it";
  stored[stored.size() / 2] ^= 1;
  EXPECT_TRUE(unpacked_value(stored) == stored);
}

TEST_F(EtcdStore, ALeasedKeyGoesWhenRenewalsStop) {
  const auto lasting = await(*store, &MetaStore::grant_lease, 600s).value();
  const auto brief = await(*store, &MetaStore::grant_lease, 2s).value();
  insist({.puts = {{"lasting", "", lasting}, {"brief", "", brief}}});
  ASSERT_TRUE(run_until(loop, [&] { return !everything().contains("brief"); }));
  EXPECT_EQ(await(*store, &MetaStore::renew_lease, lasting), true);
  EXPECT_EQ(await(*store, &MetaStore::renew_lease, brief), false);
  EXPECT_FALSE(await(*store, &MetaStore::transact, {.puts = {{"brief", "", brief}}}));
  EXPECT_EQ(everything(), (Values{{"lasting", ""}}));
}

TEST_F(EtcdStore, TheClientsPortDoesNotAnswerWithoutTheSecret) {
  const Certificate real = issue_certificate(credentials, kEtcdPurpose, {});
  const Certificate forged = issue_certificate({"study", "guess"}, kEtcdPurpose, {});
  const Certificate for_https = issue_certificate(credentials, "https", {});
  const curl::Tls member = {real.authority, real.certificate, real.private_key};
  const std::string url = manager("a").client_url();
  EXPECT_TRUE(answers(url, member));
  EXPECT_FALSE(answers(url, {real.authority, forged.certificate, forged.private_key}));
  EXPECT_FALSE(answers(url, {real.authority, for_https.certificate, for_https.private_key}));
  EXPECT_FALSE(answers(url, {real.authority}));
  EXPECT_FALSE(answers("http" + url.substr(5), member));
  EXPECT_FALSE(answers(url, {"", real.certificate, real.private_key}));
}

TEST_F(EtcdStore, ThePeersPortAnswersOnlyAMemberThatMeantToCallIt) {
  const Address gate = peer_gate();
  const std::string name = fmt::format("m{:016x}", checksum(bytes_of(gate)));
  const SocketFolder folder(scratch.path);
  const auto answers = [&](const Certificate& certificate, const std::string& expected) {
    const Gate way_out(loop, {folder, "out", mutual_tls(certificate)}, {gate, expected});
    Socket socket(loop, folder.connect("out"));
    socket.write_from(bytes_of("GET /version HTTP/1.0\r\n\r\n"));
    try {
      std::byte room[64];
      return run_until(loop, [&] { return socket.read_into(room) > 0; });
    } catch (const NetworkError&) {
      return false;
    }
  };
  const Certificate real = issue_certificate(credentials, kEtcdPurpose, {});
  const Certificate forged = issue_certificate({"study", "guess"}, kEtcdPurpose, {});
  EXPECT_TRUE(answers(real, name));
  EXPECT_FALSE(answers(real, "another-member"));
  EXPECT_FALSE(answers({real.authority, forged.certificate, forged.private_key}, name));
  EXPECT_FALSE(answers({forged.authority, real.certificate, real.private_key}, name));
}

TEST_F(EtcdStore, CanBeReachedAsAnExternalOneWithCertificatesFromFiles) {
  const Certificate issued = issue_certificate(credentials, kEtcdPurpose, {});
  const auto with = [&](const std::string& key_file) {
    const ExternalEtcd files = {.ca_file = file_of("ca.pem", issued.authority),
                                .certificate_file = file_of("cert.pem", issued.certificate),
                                .key_file = key_file};
    const std::vector urls = {manager("a").client_url() + "/"};
    return make_etcd_store(loop, {credentials, [urls] { return urls; }, files});
  };
  put("k", "v");
  EXPECT_EQ(everything(with(file_of("key.pem", issued.private_key)).get()), (Values{{"k", "v"}}));
  EXPECT_THROW(with("/no/such/file"), UserError);
}

// Its port still takes connections, so nothing says that it has gone.
TEST_F(EtcdStore, RepeatableWriteIsAnsweredThoughTheFirstMemberIsFrozen) {
  const int frozen = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(frozen, reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(listen(frozen, 8), 0);
  getsockname(frozen, reinterpret_cast<sockaddr*>(&address), &size);
  const std::vector urls = {fmt::format("https://127.0.0.1:{}", ntohs(address.sin_port)),
                            manager("a").client_url()};
  const auto store = make_etcd_store(loop, {credentials, [urls] { return urls; }});
  std::optional<bool> answered;
  store->transact({.puts = {{"k", "v"}}, .repeatable = true},
                  [&](const auto& result) { answered = result.has_value(); });
  ASSERT_TRUE(run_until(loop, [&] { return answered.has_value(); }));
  EXPECT_TRUE(*answered);
  close(frozen);
}

using ExternalStore = Managers;

TEST_F(ExternalStore, LogsInAndKeepsStudiesApart) {
  HostPort client{"127.0.0.1"}, peer{"127.0.0.1"};
  const Descriptor reserved[] = {bind_socket(client), bind_socket(peer)};
  const std::string url = "http://" + client.text();
  const std::vector<std::string> command{find_program("etcd"),
                                         "--data-dir=" + (scratch.path / "data").string(),
                                         "--listen-client-urls=" + url,
                                         "--advertise-client-urls=" + url,
                                         "--listen-peer-urls=http://" + peer.text(),
                                         "--bcrypt-cost=4"};
  const ChildProcess etcd({.command = command});
  const auto options = [&](std::string study, ExternalEtcd external) {
    return EtcdOptions{{study}, [&] { return std::vector{"nonsense"s, url}; }, external};
  };
  everything(make_etcd_store(loop, options("one", {})).get());
  EtcdClient admin(loop, options("", {}));
  const auto administer = [&](const std::string& method, Json body) {
    std::optional<bool> done;
    admin.call(
        {method, body}, [](auto&) { return 0; }, [&](auto reply) { done = reply.has_value(); });
    EXPECT_TRUE(run_until(loop, [&] { return done.has_value(); }) && *done) << method;
  };
  administer("auth/user/add", {{"name", "root"}, {"password", "pw"}});
  administer("auth/user/grant", {{"user", "root"}, {"role", "root"}});
  administer("auth/enable", Json::object());

  store = make_etcd_store(loop, options("one", {"root", "pw"}));
  put("k", "v");
  EXPECT_EQ(everything(), (Values{{"k", "v"}}));
  EXPECT_EQ(everything(make_etcd_store(loop, options("on", {"root", "pw"})).get()), Values{});
  EXPECT_FALSE(await(*make_etcd_store(loop, options("one", {"root", "no"})), &MetaStore::transact,
                     {.read_prefixes = {""}}));
}

}  // namespace
}  // namespace quorra::cluster
