// Package s3 reads and writes the objects under one prefix of an S3-compatible bucket.
//
// It calls only the endpoint that its address names. In particular it never asks a cloud's metadata service for credentials.
package s3

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Scheme starts every address.
const Scheme = "s3://"

// tries is how often a request is sent if the service throttles or fails. It is low because callers have other hosts to turn to.
const tries = 3

// Folder is a prefix in a bucket. Keys are relative to it.
type Folder struct {
	client         minio.Core
	bucket, prefix string
}

// Open takes an address such as s3://BUCKET/PREFIX?endpoint=URL, which may also give a region, a credentials file and a
// profile in it. It sends no request.
func Open(address string) (*Folder, error) {
	u, err := url.Parse(address)
	if err != nil || !strings.HasPrefix(address, Scheme) || u.Host == "" || u.User != nil || u.Fragment != "" {
		// The address is not quoted, since a secret may have been put in it.
		return nil, errors.New("a bucket's address must look like s3://BUCKET/PREFIX?endpoint=https://s3.example.com")
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, err
	}
	for name := range query {
		if !slices.Contains([]string{"endpoint", "region", "credentials", "profile"}, name) {
			return nil, fmt.Errorf("a bucket's address may set endpoint, region, credentials and profile, but not %q", name)
		}
	}
	endpoint, err := url.Parse(query.Get("endpoint"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("a bucket's address must name its service, as in ?endpoint=https://s3.example.com")
	}
	file := &credentials.FileAWSCredentials{Filename: query.Get("credentials"), Profile: query.Get("profile")}
	keys := credentials.New(file)
	if file.Filename == "" && file.Profile == "" {
		keys = credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, file})
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: query.Get("region"), MaxRetries: tries})
	if err != nil {
		return nil, err
	}
	return &Folder{*client, u.Host, strings.Trim(u.Path, "/")}, nil
}

func (f *Folder) String() string { return Scheme + path.Join(f.bucket, f.prefix) }

// Put stores size bytes in one request. The object appears whole or not at all, and is durable when Put returns.
func (f *Folder) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	_, err := f.client.PutObject(ctx, f.bucket, path.Join(f.prefix, key), body, size, "", "", minio.PutObjectOptions{})
	return f.explain(key, err)
}

// Get opens the bytes of an object from first to last, and says how many of those it has.
func (f *Folder) Get(ctx context.Context, key string, first, last int64) (io.ReadCloser, int64, error) {
	var opts minio.GetObjectOptions
	if err := opts.SetRange(first, last); err != nil {
		return nil, 0, err
	}
	body, info, header, err := f.client.GetObject(ctx, f.bucket, path.Join(f.prefix, key), opts)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return http.NoBody, 0, nil
	} else if err != nil {
		return nil, 0, f.explain(key, err)
	}
	from, to := int64(0), info.Size-1 // an answer with no range is the whole object, and one in chunks has no size
	_, _ = fmt.Sscanf(header.Get("Content-Range"), "bytes %d-%d", &from, &to)
	if from != first || to > last || to < from-1 {
		body.Close()
		return nil, 0, f.explain(key, errors.New("the service ignores ranges"))
	}
	return body, to - from + 1, nil
}

// Size returns the length of an object.
func (f *Folder) Size(ctx context.Context, key string) (int64, error) {
	info, err := f.client.StatObject(ctx, f.bucket, path.Join(f.prefix, key), minio.StatObjectOptions{})
	return info.Size, f.explain(key, err)
}

// Delete removes an object. One that is not there is no error.
func (f *Folder) Delete(ctx context.Context, key string) error {
	return f.explain(key, f.client.RemoveObject(ctx, f.bucket, path.Join(f.prefix, key), minio.RemoveObjectOptions{}))
}

// List calls each, in order, for the names in a folder that come after the given one, until it returns false.
// The name of a folder ends with a slash.
func (f *Folder) List(ctx context.Context, folder, after string, each func(name string, size int64) bool) error {
	opts := minio.ListObjectsOptions{Prefix: strings.TrimPrefix(path.Join(f.prefix, folder)+"/", "/")}
	if after != "" {
		opts.StartAfter = opts.Prefix + after
	}
	previous := opts.StartAfter
	for object := range f.client.ListObjectsIter(ctx, f.bucket, opts) {
		if object.Err != nil {
			return f.explain(folder, object.Err)
		}
		if !strings.HasSuffix(object.Key, "/") { // each page has its folders after its objects
			if object.Key <= previous {
				return f.explain(folder, errors.New("the service does not list keys in order"))
			}
			previous = object.Key
		}
		if !each(strings.TrimPrefix(object.Key, opts.Prefix), object.Size) {
			return nil
		}
	}
	return ctx.Err() // the library ends a listing silently with its context
}

// explain names the object in an error. Only a missing object is fs.ErrNotExist. Size also says so of a missing bucket,
// since the answer to a HEAD gives no reason.
func (f *Folder) explain(key string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	} else if errors.Is(err, fs.ErrNotExist) { // a file on this machine is missing, such as the credentials
		err = errors.New(err.Error())
	}
	return fmt.Errorf("%v/%s: %w", f, key, err)
}
