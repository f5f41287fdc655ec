#include "api/export/archive/viewer.h"

#include "api/export/archive/plan.h"
#include "api/export/hdf5.h"
#include "api/export/saved_page.h"
#include "api/service/call.h"
#include "platform/http/framing.h"
#include "platform/http/server.h"
#include "platform/http/text.h"
#include "platform/os/thread_pool.h"
#include "study/directory/directory.h"

namespace quorra::api {

struct ArchiveViewer::State {
  explicit State(const std::filesystem::path& file)
      : options{.file = "page.html"}, plan(file, options) {}

  // `path` is what follows the token.
  http::Response answer(std::string_view path) const try {
    if (path.empty()) return {.content_type = "text/html; charset=utf-8", .payload = page};
    const std::vector<std::string_view> words = http::split(path, '/');
    if (words.size() != 3 || words[0] != "values") throw http::Error(404, "there is no such page.");
    const FlatMap& map = maps[parse_whole(words[1], "the map", maps.size() - 1)];
    const Block block{map.field, parse_whole(words[2], "the step", map.field.steps - 1), 1, 0,
                      plan.contents.study.place_of(map.field).cells};
    calm_hdf5();
    return {.content_type = http::kFramedType,
            .payload = std::make_shared<Buffer>(
                Buffer::copy_of(plan.archive.read(plan.contents, map, block)))};
  } catch (const http::Error& error) {
    return error.response();
  } catch (const std::exception& error) {
    return http::Error(500, fmt::format("the archive cannot be read: {}", error.what())).response();
  }

  const ExportOptions options;
  const ArchivePlan plan;
  const std::vector<FlatMap> maps = flat_maps(plan.contents);
  const std::shared_ptr<const Buffer> page =
      std::make_shared<Buffer>(Buffer::copy_of(bytes_of(saved_page(plan.contents))));
  const std::string start = "/" + study::StudyDirectory::new_secret().substr(0, 32) + "/";
  http::Server server{
      {.bind_address = "127.0.0.1:0",
       .credentials = {"archive", study::StudyDirectory::new_secret()},
       .headers = {{"Referrer-Policy", "no-referrer"}, {"X-Content-Type-Options", "nosniff"}}}};
  ThreadPool reader{"archive", 1};
};

ArchiveViewer::ArchiveViewer(const std::filesystem::path& file)
    : state_(std::make_unique<State>(file)) {
  const auto admit = [this](const http::Request& request) {
    const std::string& start = state_->start;
    if (!same_secret(bytes_of(request.path.substr(0, start.size())), bytes_of(start)))
      throw http::Error(401, "this needs the whole link that `quorra view` printed.");
  };
  const auto handle = [this](const http::Request& request, const http::Reply& reply) {
    state_->reader.submit([this, reply, path = request.path.substr(state_->start.size())] {
      reply(state_->answer(path));
    });
  };
  state_->server.start({admit, handle});
}

ArchiveViewer::~ArchiveViewer() { state_->server.stop(); }

const std::string& ArchiveViewer::study_name() const { return state_->plan.archive.study().name; }

std::string ArchiveViewer::link() const { return state_->server.url() + state_->start; }

}  // namespace quorra::api
