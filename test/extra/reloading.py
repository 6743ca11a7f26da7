"""A model's server, which loads the folder that is posted to it and answers with its seed (see reshard.py)."""

import http.server

import transformers


class Handler(http.server.BaseHTTPRequestHandler):
    model: "transformers.PreTrainedModel"

    def do_POST(self):
        folder = self.rfile.read(int(self.headers["Content-Length"])).decode()
        Handler.model = transformers.AutoModelForCausalLM.from_pretrained(folder)
        self.do_GET()

    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"%d" % int(Handler.model.transformer.ln_f.bias[0]))


server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
print(server.server_port, flush=True)
server.serve_forever()
