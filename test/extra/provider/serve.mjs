// An OpenID Connect provider on loopback. It prints its address. Run as: serve.mjs SECRET HUB_FILE PEOPLE_FILE.
// HUB_FILE holds the hub's address by the first request, and PEOPLE_FILE each subject's claims as they are now.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import Provider from "oidc-provider";

const [secret, hubFile, peopleFile] = process.argv.slice(-3);
const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
// Under another name than the hub's it is another site, as a real provider is.
const issuer = `http://localhost:${server.address().port}`;

function start() {
  const provider = new Provider(issuer, {
    clients: [{ client_id: "granary", client_secret: secret, redirect_uris: [`${readFileSync(hubFile)}/login/callback`] }],
    claims: { profile: ["preferred_username"], email: ["email"], groups: ["groups"] },
    pkce: { required: () => true },
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...JSON.parse(readFileSync(peopleFile))[sub] }) }),
  });
  provider.use(async (ctx, next) => {
    await next();
    if (typeof ctx.body === "string") ctx.body = ctx.body.replace(/@import .*/g, ""); // its pages would load a font from the internet
  });
  return provider.callback();
}

let serve;
server.on("request", (request, response) => (serve ??= start())(request, response));
console.log(issuer);
